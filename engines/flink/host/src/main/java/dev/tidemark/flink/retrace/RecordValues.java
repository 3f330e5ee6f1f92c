package dev.tidemark.flink.retrace;

import java.util.Arrays;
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
    ValueHashes hashes = new ValueHashes(record, timestamp);
    long[] all = hashes.all();
    long whole = 0;
    for (long each : all) {
      whole = whole * ValueHashes.FACTOR + each;
    }
    Arrays.sort(all);
    return new RecordValues(whole, all, hashes.times);
  }

  /** How many of this record's values the other has too. */
  long sharedWith(RecordValues other) {
    long shared = 0;
    for (long each : sorted) {
      shared += Arrays.binarySearch(other.sorted, each) >= 0 ? 1 : 0;
    }
    return shared;
  }
}
