package dev.tidemark.spec.sql;

import java.util.Set;

/** What becomes of a script's table in a trial, by its {@code connector} option. */
public final class Connector {
  /** The metadata in which a CDC connector has the time of a change. */
  public static final String TIME_OF_CHANGE = "op_ts";

  private Connector() {}

  /** Such a table runs as it is, both as a source and as a sink. */
  public static boolean isKafka(String connector) {
    return connector.equals("kafka") || connector.equals("upsert-kafka");
  }

  /** Any other sink gets a stand-in. */
  public static boolean runsAsSink(String connector) {
    return isKafka(connector) || connector.equals("jdbc");
  }

  /** Such a source reads a database's log. Its stand-in reads Debezium's records, each once. */
  public static boolean isCdc(String connector) {
    return connector.endsWith("-cdc");
  }

  /** These merge rows by rules of their own, so a stand-in would not show what they hold. */
  static boolean isRefused(String connector) {
    return Set.of("paimon", "hudi").contains(connector);
  }
}
