package org.example.script;

import com.example.generated.GeneratedJob;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/**
 * Runs the statements of {@code --sql}, with the {@code --brokers} and {@code --prefix} that {@link
 * GeneratedJob} takes. It has a package of its own, or that job would be given the planner too.
 */
public final class GeneratedSql {
  private GeneratedSql() {}

  public static void main(String[] arguments) {
    Map<String, String> options = GeneratedJob.options(arguments);
    String prefix = options.getOrDefault("prefix", "");
    String script =
        Objects.requireNonNull(options.get("sql"), "The job needs --sql")
            .replace("{brokers}", options.getOrDefault("brokers", "kafka:9092"))
            .replace("{prefix}", prefix)
            .replace("{end}", prefix.isEmpty() ? "unbounded" : "latest-offset");
    TableEnvironment tables = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
    for (String statement : script.split(";", -1)) {
      tables.executeSql(statement);
    }
  }
}
