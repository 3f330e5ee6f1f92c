package dev.tidemark.workload.lives;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The events from which histories are made up, in the order of their times. A <em>rank</em> is an
 * event's position in that order, and its place is as in {@link DrawnInput}.
 */
final class Pool {
  static final int NONE = -1;

  /** They hold any place. The other bits hold more than 60 years each way. */
  private static final int PLACE_BITS = 22;

  private final long originMillis;
  private long[] events;
  private int size;

  /** By rank, itself if it is free, and otherwise a later rank with no free one between. */
  private int[] onward = {0};

  /**
   * @param originMillis a time near those of its events
   */
  Pool(int room, long originMillis) {
    this.originMillis = originMillis;
    events = new long[room];
  }

  void add(int place, long time) {
    events = LongArrays.grow(events, size + 1);
    events[size++] = (time - originMillis) << PLACE_BITS | place;
  }

  /** Call it after the last {@link #add}. All its events are then free, or free again. */
  void sort() {
    Arrays.sort(events, 0, size);
    onward = new int[size + 1];
    Arrays.setAll(onward, rank -> rank);
  }

  int size() {
    return size;
  }

  long time(int rank) {
    return (events[rank] >> PLACE_BITS) + originMillis;
  }

  int place(int rank) {
    return (int) events[rank] & ((1 << PLACE_BITS) - 1);
  }

  void take(int rank) {
    onward[rank] = rank + 1;
  }

  /** The first free event from a rank on, or {@link #NONE}. */
  int freeFromRank(int from) {
    int rank = from;
    while (onward[rank] != rank) {
      onward[rank] = onward[onward[rank]];
      rank = onward[rank];
    }
    return rank == size ? NONE : rank;
  }

  /** The first free event between two times, which both count, or {@link #NONE}. */
  int freeBetween(long from, long to) {
    if (size == 0 || from > time(size - 1)) {
      return NONE;
    }
    int found = Arrays.binarySearch(events, 0, size, (from - originMillis) << PLACE_BITS);
    int rank = freeFromRank(found >= 0 ? found : -found - 1);
    return rank == NONE || time(rank) > to ? NONE : rank;
  }
}
