package dev.tidemark.flink.script;

import dev.tidemark.flink.bind.FileTable;
import dev.tidemark.spec.sql.Lookup;
import dev.tidemark.spec.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.StatementSet;
import org.apache.flink.table.api.TableEnvironment;
import org.jspecify.annotations.Nullable;

/** One session, which is given a script's statements in order. */
public final class SqlClient {
  private final TableEnvironment tables;
  private final List<Lookup> lookups;
  private @Nullable StatementSet open;

  public SqlClient(
      ClassLoader userCode,
      List<Lookup> lookups,
      Function<FileTable, Optional<String>> paths,
      Map<String, String> sinkColumns) {
    this.lookups = lookups;
    tables =
        TableEnvironment.create(
            EnvironmentSettings.newInstance().inStreamingMode().withClassLoader(userCode).build());
    tables.loadModule("tidemark", new StandInTables(lookups, paths, sinkColumns));
  }

  public void execute(Statement statement) {
    // The parser's own line numbers are then the script's.
    String sql = "\n".repeat(statement.line() - 1) + statement.text();
    for (Lookup lookup : lookups) {
      sql = lookup.withCurrentOptions(statement, sql);
    }
    switch (statement.kind()) {
      case SET -> set(statement.operands());
      case RESET -> reset(statement.operands());
      case BEGIN_SET -> open = tables.createStatementSet();
      case IGNORED -> {}
      default -> {
        if (open == null) {
          tables.executeSql(sql);
        } else if (statement.kind() == Statement.Kind.END_SET) {
          open.execute();
          open = null;
        } else {
          open.addInsertSql(sql);
        }
      }
    }
  }

  private void set(List<String> operands) {
    if (!operands.isEmpty() && !operands.get(0).startsWith("sql-client.")) {
      tables.getConfig().set(operands.get(0), operands.get(1));
    }
  }

  private void reset(List<String> keys) {
    Configuration session = tables.getConfig().getConfiguration();
    (keys.isEmpty() ? session.keySet() : keys).forEach(session::removeKey);
  }
}
