package dev.tidemark.oracle.claims;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Finds a generator's own bound on disorder, though it heeds only some events. Each of its
 * watermarks lies that far behind the time of one of them, to the millisecond. No other distance
 * fits them all, unless events are so dense that a shorter one does too.
 */
final class OwnBound {
  /** With fewer, a distance may fit by chance. */
  private static final int LEAST_WATERMARKS = 20;

  private static final int MOST_WATERMARKS = 200;

  /** A restore may bring a watermark whose event an earlier task has read. */
  private static final double MOST_FIT = 0.8;

  private final Long2IntOpenHashMap fitsByMillis = new Long2IntOpenHashMap();
  private int watermarks;

  boolean wantsMore() {
    return watermarks < MOST_WATERMARKS;
  }

  /** A watermark lies so far behind each event that may have caused it. */
  void add(LongStream distances) {
    watermarks++;
    distances.distinct().forEach(millis -> fitsByMillis.addTo(millis, 1));
  }

  OptionalLong millis() {
    return fitsByMillis.long2IntEntrySet().stream()
        .filter(
            fits -> watermarks >= LEAST_WATERMARKS && fits.getIntValue() > MOST_FIT * watermarks)
        .mapToLong(Long2IntMap.Entry::getLongKey)
        .min();
  }
}
