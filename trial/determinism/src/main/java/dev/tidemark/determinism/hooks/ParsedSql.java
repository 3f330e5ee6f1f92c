package dev.tidemark.determinism.hooks;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The SQL that a job gives Flink while it is built, be that from a file or from its own code. */
public final class ParsedSql {
  private static @Nullable List<String> statements;

  private ParsedSql() {}

  /** Flink's parser calls it. */
  public static void note(@Nullable String statement) {
    if (statements != null && statement != null) {
      statements.add(statement);
    }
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
