package dev.tidemark.determinism.hooks;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The SQL that a job gives Flink while it is built, be that from a file or from its own code. */
public final class ParsedSql {
  private static @Nullable List<String> statements;
  private static volatile Map<String, String> replacements = Map.of();

  private ParsedSql() {}

  /** Flink's parser calls it, and parses what it returns. */
  public static @Nullable String note(@Nullable String statement) {
    if (statements != null && statement != null) {
      statements.add(statement);
    }
    return statement == null ? null : replacements.getOrDefault(statement, statement);
  }

  /** Has the parser read other statements, in an experiment that explains a failure. */
  public static void replace(Map<String, String> byOriginal) {
    replacements = byOriginal;
  }

  public static Map<String, String> replacements() {
    return replacements;
  }

  public static List<String> during(Runnable building) {
    List<String> all = new ArrayList<>();
    statements = all;
    try {
      building.run();
      return all;
    } finally {
      statements = null;
    }
  }
}
