package dev.tidemark.workload.timeline;

import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * One partition, as a row of producer batches that hold a power of two of records each. A record's
 * <em>nominal time</em> is when it happened, and is spread evenly over its batch. Its event time is
 * never later than that, except for a far-ahead stamp.
 */
public final class Lane {
  /** In a mark: the batch's last records are stamped with exactly the time at which it ends. */
  public static final int PINS = 1 << 4;

  /** In a mark: the batch's first records belong to a probe's window. */
  public static final int PROBES = 1 << 5;

  public static final int FAR_AHEAD = 1 << 6;
  public static final int UNUSUAL = PINS | PROBES | FAR_AHEAD;

  private static final int PROBE_SHIFT = 8;
  private static final int MOST_SENDS = 1 << 17;

  private final int length;
  private final int firstSerial;
  private final Serials serials;
  private final int shift;
  private final long[] startTimes;
  private final int[] marks;

  /** Records are sent a power of two at a time: by the batch, unless they are sent sooner. */
  private int sendShift;

  private long[] appendedMillis;
  private long endMillis;
  private long addedAtMillis;
  private long leadMillis;

  /** Spreads its records over the trial's traffic, between two shares of it. */
  Lane(
      Timeline timeline,
      int length,
      Serials serials,
      int firstSerial,
      int shift,
      double from,
      double to) {
    this.serials = serials;
    this.length = length;
    this.firstSerial = firstSerial;
    this.shift = shift;
    sendShift = shift;
    int batches = (int) ((length + (1L << shift) - 1) >> shift);
    startTimes = new long[batches + 1];
    appendedMillis = new long[batches];
    marks = new int[batches];
    double perBatch = (to - from) * (1 << shift) / Math.max(1, length);
    for (int batch = 0; batch < batches; batch++) {
      double share = from + batch * perBatch;
      startTimes[batch] = timeline.timeAt(share);
      marks[batch] = Math.min(Timeline.ERAS - 1, (int) (share * Timeline.ERAS));
    }
    startTimes[batches] = timeline.timeAt(to);
  }

  public static int era(int mark) {
    return mark & (Timeline.ERAS - 1);
  }

  public static int probe(int mark) {
    return mark >>> PROBE_SHIFT;
  }

  public int length() {
    return length;
  }

  /** A record's number among all of its input's. */
  public int serial(int offset) {
    return serials.at(firstSerial + offset);
  }

  /** The era of a record's batch, and what is unusual about that batch. */
  public int mark(int offset) {
    return marks[offset >>> shift];
  }

  /** Whether a record is the one that is stamped far ahead. */
  public boolean stampsFarAhead(int offset) {
    return (mark(offset) & FAR_AHEAD) != 0 && placeInBatch(offset) == 0;
  }

  /** The offset of the record that is stamped far ahead, if it has that. */
  public OptionalInt farAheadOffset() {
    return IntStream.range(0, marks.length)
        .map(batch -> batch << shift)
        .filter(this::stampsFarAhead)
        .findFirst();
  }

  /** When its first record happens, if it has one. */
  public long startTime() {
    return startTimes[0];
  }

  public long nominalTime(int offset) {
    int batch = offset >>> shift;
    long start = startTimes[batch];
    return start + ((startTimes[batch + 1] - start) * placeInBatch(offset) >> shift);
  }

  /** How many of its records have an earlier nominal time. */
  public int happenedBefore(long time) {
    int low = 0;
    for (int high = length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (nominalTime(middle) < time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Turns the delays of some records of one batch, from an offset on, into their event times. */
  public void subtractFromNominal(int offset, long[] delays, int from, int to) {
    long start = startTimes[offset >>> shift];
    long span = batchEndTime(offset) - start;
    long spread = span * placeInBatch(offset);
    for (int i = from; i < to; i++, spread += span) {
      delays[i] = start + (spread >> shift) - delays[i];
    }
  }

  public int placeInBatch(int offset) {
    return offset & (batchSize() - 1);
  }

  public int batchSize() {
    return 1 << shift;
  }

  public long batchEndTime(int offset) {
    return startTimes[(offset >>> shift) + 1];
  }

  public long appendedAtMillis(int offset) {
    return offset >= length ? endMillis : appendedMillis[offset >>> sendShift];
  }

  /** The simulated time from which the partition exists. */
  public long addedAtMillis() {
    return addedAtMillis;
  }

  /** Makes it a partition that does not exist until its first record happens. */
  void addAtItsStart(long zeroTime) {
    addedAtMillis = startTimes[0] - zeroTime;
  }

  public int appendedBy(long atMillis) {
    int low = 0;
    for (int high = appendedMillis.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (appendedMillis[middle] <= atMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return (int) Math.min(length, (long) low << sendShift);
  }

  /** Moves the nearest border of two batches to a probe's time, unless another probe is there. */
  void place(int probe, long heldTime) {
    int found = Arrays.binarySearch(startTimes, heldTime);
    int after = found >= 0 ? found : -found - 1;
    if (after < 1 || after >= marks.length) {
      return;
    }
    boolean earlier = after > 1 && heldTime - startTimes[after - 1] < startTimes[after] - heldTime;
    int batch = earlier ? after - 1 : after;
    if (((marks[batch - 1] | marks[batch]) & UNUSUAL) == 0) {
      startTimes[batch] = heldTime;
      marks[batch - 1] |= PINS;
      marks[batch] |= PROBES | probe << PROBE_SHIFT;
    }
  }

  void stampFarAhead() {
    int batch = marks.length - 1 - marks.length / 200;
    if (batch >= 0 && (marks[batch] & UNUSUAL) == 0) {
      marks[batch] |= FAR_AHEAD;
    }
  }

  /**
   * Flushes each batch when its last record has happened, but none in a silence, and one that
   * starts with a probe only after the watermark has had time to settle.
   */
  void flush(long zeroTime, long holdMillis, long silentFromMillis, long silentToMillis) {
    long previous = 0;
    for (int batch = 0; batch < marks.length; batch++) {
      long due = startTimes[batch + 1] - zeroTime;
      due = due >= silentFromMillis && due < silentToMillis ? silentToMillis : due;
      previous = Math.max(due, previous + ((marks[batch] & PROBES) == 0 ? 0 : holdMillis));
      appendedMillis[batch] = previous;
    }
    endMillis = previous;
  }

  /**
   * Cuts each record's wait by a factor. It waits from the latest stamp so far, leaving out those
   * that are ahead of the clock. Call it after {@link #flush}.
   */
  public void sendSooner(long factor, long zeroTime, IntToLongFunction stampAt) {
    if (leadMillis > 0 || length == 0) {
      return;
    }
    int finer = 0;
    while (finer < sendShift && length >> finer > MOST_SENDS) {
      finer++;
    }
    long[] sooner = new long[((length - 1) >> finer) + 1];
    long ready = startTimes[0] - zeroTime;
    for (int offset = 0; offset < length; offset++) {
      long due = appendedAtMillis(offset);
      long stamp = stampAt.applyAsLong(offset) - zeroTime;
      ready = stamp > due ? ready : Math.max(ready, stamp);
      sooner[offset >>> finer] = ready + (due - ready) / factor;
    }
    appendedMillis = sooner;
    sendShift = finer;
  }

  /** Makes all its records happen, and be sent, so much earlier. Call it after {@link #flush}. */
  void backdate(long millis) {
    leadMillis = millis;
    Arrays.setAll(startTimes, batch -> startTimes[batch] - millis);
  }

  public long leadMillis() {
    return leadMillis;
  }

  void endAt(long atMillis) {
    endMillis = atMillis;
  }
}
