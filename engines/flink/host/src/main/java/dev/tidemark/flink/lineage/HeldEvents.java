package dev.tidemark.flink.lineage;

import dev.tidemark.sim.spi.EngineFailure;
import java.util.Arrays;
import org.apache.flink.table.data.binary.BinaryRowData;
import org.apache.flink.table.data.binary.BinarySegmentUtils;

/**
 * The events in a SQL window's buffer, by key and slice. Flink flushes the whole buffer at once, in
 * the order in which it first saw each key and slice, so taking one needs no look-up.
 */
final class HeldEvents {
  // A slice is a row of words: these, and then its key's.
  private static final int COUNT = 0;
  private static final int LAST = 1;
  private static final int PLACE = 2;
  private static final int WIDTH = 3;
  private static final int END = 4;
  private static final int KEY = 5;

  private long[] slices = new long[1024];
  private int size;
  private int taken;

  /** Where each slice starts, plus one. */
  private int[] index = new int[1024];

  private int indexed;

  /** Each event, and where its slice's one before it is. */
  private long[] events = new long[1024];

  private int added;

  void add(Object key, long sliceEnd, long event) {
    draft((BinaryRowData) key, sliceEnd);
    int place = placeOf(size);
    int slice = index[place] - 1;
    if (slice < 0) {
      slice = size;
      size += (int) slices[slice + WIDTH];
      enter(slice, place);
      if (2 * ++indexed > index.length) {
        index = new int[4 * index.length];
        for (int each = 0; each < size; each += (int) slices[each + WIDTH]) {
          enter(each, placeOf(each));
        }
      }
    }
    events = added == events.length ? Arrays.copyOf(events, 2 * added) : events;
    events[added] = event;
    events[added + 1] = slices[slice + LAST];
    slices[slice + LAST] = added;
    slices[slice + COUNT]++;
    added += 2;
  }

  long[] take(Object key, long sliceEnd) {
    draft((BinaryRowData) key, sliceEnd);
    if (taken == size || !same(taken, size)) {
      throw new EngineFailure("A window's first phase emitted a total of no known events.");
    }
    long[] own = new long[(int) slices[taken + COUNT]];
    int at = (int) slices[taken + LAST];
    for (int i = own.length - 1; i >= 0; i--, at = (int) events[at + 1]) {
      own[i] = events[at];
    }
    index[(int) slices[taken + PLACE]] = 0;
    taken += (int) slices[taken + WIDTH];
    if (taken == size) {
      size = taken = added = indexed = 0;
    }
    return own;
  }

  /** Writes an empty slice after the last one. */
  private void draft(BinaryRowData key, long sliceEnd) {
    int width = KEY + key.getSizeInBytes() / Long.BYTES;
    slices = size + width > slices.length ? Arrays.copyOf(slices, 2 * (size + width)) : slices;
    slices[size + COUNT] = 0;
    slices[size + WIDTH] = width;
    slices[size + END] = sliceEnd;
    for (int word = KEY, at = key.getOffset(); word < width; word++, at += Long.BYTES) {
      slices[size + word] = BinarySegmentUtils.getLong(key.getSegments(), at);
    }
  }

  private void enter(int slice, int place) {
    index[place] = slice + 1;
    slices[slice + PLACE] = place;
  }

  private int placeOf(int slice) {
    long hash = 0;
    for (int word = END; word < slices[slice + WIDTH]; word++) {
      hash = (hash ^ hash >>> 29 ^ slices[slice + word]) * 0x9E3779B97F4A7C15L;
    }
    int place = (int) ((hash ^ hash >>> 32) * 0x9E3779B97F4A7C15L >>> 32) & index.length - 1;
    while (index[place] != 0 && !same(index[place] - 1, slice)) {
      place = place + 1 & index.length - 1;
    }
    return place;
  }

  private boolean same(int one, int other) {
    for (int word = WIDTH; word < slices[one + WIDTH]; word++) {
      if (slices[one + word] != slices[other + word]) {
        return false;
      }
    }
    return true;
  }
}
