package dev.tidemark.query.sql;

import org.jspecify.annotations.Nullable;

/**
 * Flink's {@code CONCAT_WS}, which skips nulls. Generated code calls it for one value at a time.
 */
public final class Joined {
  private Joined() {}

  /** Null until there has been a value. */
  public static @Nullable String with(
      @Nullable String separator, @Nullable String sofar, @Nullable String next) {
    return sofar == null ? next : next == null ? sofar : sofar + separator + next;
  }

  public static @Nullable String finished(@Nullable String separator, @Nullable String all) {
    return separator == null ? null : all == null ? "" : all;
  }
}
