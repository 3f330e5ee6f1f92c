package dev.tidemark.api;

import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A cursor over one partition. The accessors describe the record that {@link #next} moved to. */
public interface Partition {
  /** Moves to the next record. False if there is none yet, or this poll has had its share. */
  boolean next();

  /** Offsets rise, but leave gaps where a transaction upstream has ended or was aborted. */
  long offset();

  /** A buffer that starts with the record's value, valid until the next call of {@link #next}. */
  byte[] bytes();

  int length();

  /** Whether the record's value is null. Its {@link #length} is then 0. */
  default boolean isTombstone() {
    return false;
  }

  default byte @Nullable [] key() {
    return null;
  }

  /** The record's headers, in the order of the contract. */
  default Map<String, byte[]> headers() {
    return Map.of();
  }

  /** The same, with all that a recorded one may have: repeated names, and null values. */
  default void forEachHeader(BiConsumer<String, byte @Nullable []> action) {
    headers().forEach(action);
  }

  /**
   * The record's timestamp in the log, in epoch milliseconds. It is the time of sending, unless the
   * input has {@code timestamp: event-time} or no {@code time} field.
   */
  long timestamp();

  /** See {@link Output}. */
  long lineage();

  /** Whether the log holds records that this cursor has not reached. */
  boolean lagging();

  /** Whether every record that the partition will ever hold has been read. */
  boolean finished();
}
