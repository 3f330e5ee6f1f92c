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
    RecordValues made = RecordValues.of(row, 0);
    int closest = -1;
    long most = -1;
    long whole = 0;
    boolean tied = false;
    for (int place = 0; place < records.size(); place++) {
      RecordValues values = RecordValues.of(records.get(place), 0);
      long shared = made.sharedWith(values);
      if (shared > most) {
        closest = place;
        most = shared;
        whole = values.whole();
        tied = false;
      } else if (shared == most) {
        tied |= values.whole() != whole;
      }
    }
    return tied ? -1 : closest;
  }
}
