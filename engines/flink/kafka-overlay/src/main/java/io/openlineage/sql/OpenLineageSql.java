package io.openlineage.sql;

import java.util.List;
import java.util.Optional;

/**
 * Takes the place of OpenLineage's SQL parser, which is native code. Flink's JDBC connector calls
 * it only to name a table in Flink's lineage graph, and does without the name if the code is
 * absent.
 */
public final class OpenLineageSql {
  private static final String CONNECTOR = "org.apache.flink.connector.jdbc.lineage.";

  private OpenLineageSql() {}

  /** Any other caller may need the answer, and is refused like all that loads native code. */
  public static Optional<Object> parse(List<String> statements) {
    if (!new Throwable().getStackTrace()[1].getClassName().startsWith(CONNECTOR)) {
      System.loadLibrary("openlineage_sql_java");
    }
    return Optional.empty();
  }

  public static Optional<Object> parse(List<String> statements, String dialect) {
    return parse(statements);
  }
}
