package dev.tidemark.spec.sql;

import java.util.Set;

/** What becomes of a script's table in a trial, by its {@code connector} option. */
public final class Connector {
  private Connector() {}

  /** Such a table runs as it is, both as a source and as a sink. */
  public static boolean isKafka(String connector) {
    return connector.equals("kafka") || connector.equals("upsert-kafka");
  }

  /** Any other sink gets a stand-in. */
  public static boolean runsAsSink(String connector) {
    return isKafka(connector) || connector.equals("jdbc");
  }

  /** Whether such a source updates and deletes rows by their primary key. */
  public static boolean readsChanges(String connector) {
    return connector.equals("upsert-kafka") || connector.endsWith("-cdc");
  }

  /** Whether such a source is known to go back to a checkpoint, as its stand-in does. */
  public static boolean rewinds(String connector) {
    return readsChanges(connector) || Set.of("datagen", "filesystem").contains(connector);
  }

  /** These merge rows by rules of their own, so a stand-in would not show what they hold. */
  static boolean isRefused(String connector) {
    return Set.of("paimon", "hudi").contains(connector);
  }
}
