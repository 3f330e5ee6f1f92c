package dev.tidemark.generator.job;

import java.util.List;

/**
 * The topic {@code rows}.
 *
 * @param key the fields of the record's key, which for an upsert are the row's; empty for none
 */
public record Sink(Guarantee guarantee, boolean transactional, List<String> key, boolean avro) {
  /** As the contract states it. */
  public enum Guarantee {
    EXACTLY_ONCE,
    AT_LEAST_ONCE,
    UPSERT
  }

  public boolean upserts() {
    return guarantee == Guarantee.UPSERT;
  }
}
