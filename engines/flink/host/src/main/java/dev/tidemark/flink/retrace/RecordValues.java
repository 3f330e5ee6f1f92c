package dev.tidemark.flink.retrace;

import org.jspecify.annotations.Nullable;

/**
 * The plain values in a record of any class, each as a hash of its text.
 *
 * @param whole stands for all of them, in their order
 * @param sorted each of them
 * @param times those that look like a point in time, or else the record's timestamp
 */
@SuppressWarnings("ArrayRecordComponent") // Two are never compared as records.
record RecordValues(long whole, long[] sorted, long[] times) {
  static RecordValues of(@Nullable Object record, long timestamp) {
    return new ValueHashes().of(record, timestamp);
  }

  /** How many of this record's values the other has too. */
  long sharedWith(RecordValues other) {
    long shared = 0;
    int at = 0;
    for (long each : sorted) {
      while (at < other.sorted.length && other.sorted[at] < each) {
        at++;
      }
      shared += at < other.sorted.length && other.sorted[at] == each ? 1 : 0;
    }
    return shared;
  }
}
