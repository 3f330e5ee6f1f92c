package com.firm.risk;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/** Runs a .sql file, as the Kubernetes operator's sql-runner example does. */
public final class SqlRunner {
  private static final Pattern SET =
      Pattern.compile("SET\\s+'(\\S+)'\\s*=\\s*'(.*)';", Pattern.CASE_INSENSITIVE);

  public static void main(String[] args) throws Exception {
    TableEnvironment env = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
    StringBuilder current = new StringBuilder();
    boolean inSet = false;
    for (String line : Files.readAllLines(Path.of(args[0]))) {
      String trimmed = line.trim();
      if (trimmed.isEmpty() || trimmed.startsWith("--")) continue;
      current.append(line).append('\n');
      if (trimmed.startsWith("EXECUTE STATEMENT SET")) inSet = true;
      if (trimmed.endsWith(";") && (!inSet || trimmed.equals("END;"))) {
        String statement = current.toString().trim();
        Matcher set = SET.matcher(statement);
        if (set.matches()) env.getConfig().set(set.group(1), set.group(2));
        else env.executeSql(statement);
        current.setLength(0);
        inSet = false;
      }
    }
  }
}
