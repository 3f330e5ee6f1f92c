package dev.tidemark.logs.recorded;

import dev.tidemark.logs.store.Longs;
import dev.tidemark.logs.store.Pages;
import java.time.Duration;
import java.util.Collection;
import java.util.stream.IntStream;

/**
 * When each record of a file reached its topic. A stamp is only what its producer's clock said, but
 * a partition's offsets are in the true order. So the most stamps that rise with the offsets are
 * believed. A record with any other comes with the one before it, and moves nothing.
 */
final class WriteTimes {
  private static final int SAMPLES = 1_001;
  private static final long PLAUSIBLE_MILLIS = Duration.ofDays(400).toMillis();
  private static final long NONE = Long.MIN_VALUE;

  private final Longs stamps;
  private final Longs times;
  private final Pages pages;
  private final long least;
  private final long greatest;
  private long first = Long.MAX_VALUE;
  private long last = NONE;

  /**
   * Of at least one record.
   *
   * @param partitions the records of each, by their offsets
   * @param disorderMillis how far a stamp may be ahead of those after it, and still be believed
   */
  WriteTimes(Longs stamps, Collection<Longs> partitions, long disorderMillis, Pages pages) {
    this.stamps = stamps;
    this.pages = pages;
    int count = Math.min(SAMPLES, stamps.size());
    long[] sample =
        IntStream.range(0, count)
            .mapToLong(each -> stamps.get((int) ((long) each * stamps.size() / count)))
            .sorted()
            .toArray();
    least = sample[(count + 1) / 4] - PLAUSIBLE_MILLIS;
    greatest = sample[count - 1 - (count + 1) / 4] + PLAUSIBLE_MILLIS;
    times = new Longs(pages);
    IntStream.range(0, stamps.size()).forEach(record -> times.add(NONE));
    for (Longs records : partitions) {
      believeThoseThatRise(records);
      believeThoseNearby(records, disorderMillis);
    }
    if (last == NONE) {
      first = sample[count / 2];
      last = first;
    }
    partitions.forEach(this::placeTheRest);
  }

  /** Finds a longest subsequence that never falls, by patience sorting. */
  private void believeThoseThatRise(Longs records) {
    Longs tails = new Longs(pages);
    Longs before = new Longs(pages);
    for (int index = 0; index < records.size(); index++) {
      long stamp = stampAt(records, index);
      int low = 0;
      for (int high = tails.size(), probe = high - 1; low < high; probe = (low + high) >>> 1) {
        if (stampAt(records, tails.get(probe)) <= stamp) {
          low = probe + 1;
        } else {
          high = probe;
        }
      }
      before.add(low == 0 ? -1 : tails.get(low - 1));
      if (isPlausible(stamp) && low == tails.size()) {
        tails.add(index);
      } else if (isPlausible(stamp)) {
        tails.set(low, index);
      }
    }
    long index = tails.size() == 0 ? -1 : tails.get(tails.size() - 1);
    for (; index >= 0; index = before.get((int) index)) {
      believe((int) records.get((int) index));
    }
  }

  private void believeThoseNearby(Longs records, long disorderMillis) {
    long next = NONE;
    for (int index = records.size() - 1; index >= 0; index--) {
      int record = (int) records.get(index);
      long stamp = stamps.get(record);
      if (times.get(record) != NONE) {
        next = stamp;
      } else if (next != NONE && stamp >= next && stamp <= next + disorderMillis) {
        believe(record);
      }
    }
  }

  private void believe(int record) {
    long stamp = stamps.get(record);
    times.set(record, stamp);
    first = Math.min(first, stamp);
    last = Math.max(last, stamp);
  }

  private void placeTheRest(Longs records) {
    long clock = first;
    for (int index = 0; index < records.size(); index++) {
      int record = (int) records.get(index);
      clock = Math.max(clock, times.get(record));
      times.set(record, clock);
    }
  }

  private long stampAt(Longs records, long index) {
    return stamps.get((int) records.get((int) index));
  }

  /** False for a time that is years off. */
  boolean isPlausible(long time) {
    return time >= least && time <= greatest;
  }

  long first() {
    return first;
  }

  long last() {
    return last;
  }

  long of(int record) {
    return times.get(record);
  }
}
