package dev.tidemark.flink.retrace;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells which of a few records a new object was made from, by the values that they share. */
public final class Likeness {
  private Likeness() {}

  /** The same for two records if their plain values are. */
  public static long digest(@Nullable Object record) {
    return RecordValues.of(record, 0).whole();
  }

  /** The place of the one that shares most. Of equal records the first; -1 if unequal ones tie. */
  public static int closest(List<? extends @Nullable Object> records, @Nullable Object row) {
    return closest(records, row, 1);
  }

  /**
   * The same, but -1 unless it leads by as much as an id under its own name counts. An id that
   * equals another of the record's values, as 0 often does, counts half. That will do for the first
   * record, which is the one that a queue releases.
   */
  public static int clearlyClosest(List<? extends @Nullable Object> records, @Nullable Object row) {
    return closest(records, row, 2);
  }

  private static int closest(
      List<? extends @Nullable Object> records, @Nullable Object row, int lead) {
    ValueHashes hashes = new ValueHashes();
    RecordValues made = hashes.of(row, 0);
    int closest = -1;
    long most = Integer.MIN_VALUE;
    long second = Integer.MIN_VALUE;
    long whole = 0;
    for (int place = 0; place < records.size(); place++) {
      RecordValues values = hashes.of(records.get(place), 0);
      long shared = made.sharedWith(values);
      if (shared > most) {
        closest = place;
        second = most;
        most = shared;
        whole = values.whole();
      } else if (values.whole() != whole) {
        second = Math.max(second, shared);
      }
    }
    return most - second < (closest == 0 ? 1 : lead) ? -1 : closest;
  }
}
