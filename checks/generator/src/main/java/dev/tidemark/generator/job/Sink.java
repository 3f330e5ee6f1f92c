package dev.tidemark.generator.job;

import java.util.List;

/**
 * The output {@code rows}.
 *
 * @param key the fields of the record's key, which for an upsert are the row's; empty for none
 */
public record Sink(
    Store store, Guarantee guarantee, boolean transactional, List<String> key, boolean avro) {
  /** Where the rows go. A table is PostgreSQL's, and its connector is for Flink 1.20. */
  public enum Store {
    KAFKA,
    FILES,
    TABLE
  }

  /** As the contract states it. */
  public enum Guarantee {
    EXACTLY_ONCE,
    AT_LEAST_ONCE,
    UPSERT
  }

  public boolean inKafka() {
    return store == Store.KAFKA;
  }

  public boolean upserts() {
    return guarantee == Guarantee.UPSERT;
  }
}
