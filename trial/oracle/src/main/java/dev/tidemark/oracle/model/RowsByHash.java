package dev.tidemark.oracle.model;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A map from hashes to rows of longs, most of which are never asked for again. When its recent rows
 * pass a budget they go to {@link Pages}, once each. Two bytes a row stay behind as a Bloom filter,
 * so a new hash seldom brings a page back.
 */
public final class RowsByHash {
  private static final int ROWS_PER_PAGE = 128;
  private static final int ROWS_PER_FILTER_WORD = 4;
  private static final int ABSENT = -1;

  /** Rows that left together. Each page holds hashes, each followed by its row. */
  private record Generation(Pages pages, int pageCount, LongArrayList filter) {}

  @SuppressWarnings("serial")
  private static final class Starts extends Long2IntOpenHashMap {
    long touch(long hash) {
      int at = (int) HashCommon.mix(hash) & mask;
      return key[at] + value[at];
    }
  }

  /** What {@link #fetch} has read, so that the compiler cannot drop the reads. */
  long fetched;

  private final int width;
  private final Spill spill;
  private final Starts startsByHash = new Starts();
  private final LongArrayList recent = new LongArrayList();
  private final List<Generation> older = new ArrayList<>();

  // A row is mostly written just after it was read, and need not be looked up again.
  private long lastRead;
  private int lastStart = ABSENT;

  public RowsByHash(int width, Spill spill) {
    this.width = width;
    this.spill = spill;
    startsByHash.defaultReturnValue(ABSENT);
  }

  /** A hint for the cache, to be given in a short loop, as in {@link Foresight}. */
  public void fetch(long hash) {
    fetched += startsByHash.touch(hash);
  }

  /** Copies the hash's row, or says that it has none. */
  public boolean read(long hash, long[] into) {
    int start = startsByHash.get(hash);
    lastRead = hash;
    lastStart = start;
    if (start != ABSENT) {
      long[] rows = recent.elements();
      for (int column = 0; column < width; column++) {
        into[column] = rows[start + column];
      }
      return true;
    }
    for (int age = older.size() - 1; age >= 0; age--) {
      if (read(older.get(age), hash, into)) {
        return true;
      }
    }
    return false;
  }

  private boolean read(Generation generation, long hash, long[] into) {
    long word = generation.filter.getLong(placeOf(hash, generation.filter.size()));
    if ((word & bitsOf(hash)) != bitsOf(hash)) {
      return false;
    }
    long[] page = generation.pages.read(placeOf(hash, generation.pageCount));
    for (int at = 0; at < page.length; at += 1 + width) {
      if (page[at] == hash) {
        System.arraycopy(page, at + 1, into, 0, width);
        return true;
      }
    }
    return false;
  }

  public void write(long hash, long[] row) {
    boolean justRead = lastStart != ABSENT && lastRead == hash;
    int start = justRead ? lastStart : startsByHash.putIfAbsent(hash, recent.size());
    if (start != ABSENT) {
      long[] rows = recent.elements();
      for (int column = 0; column < width; column++) {
        rows[start + column] = row[column];
      }
      return;
    }
    recent.addElements(recent.size(), row);
    if (startsByHash.size() > spill.recentRows) {
      retire();
    }
  }

  private void retire() {
    LongArrayList[] pages = new LongArrayList[1 + startsByHash.size() / ROWS_PER_PAGE];
    Arrays.setAll(pages, number -> new LongArrayList());
    long[] filter = new long[1 + startsByHash.size() / ROWS_PER_FILTER_WORD];
    Long2IntMaps.fastForEach(
        startsByHash,
        entry -> {
          long hash = entry.getLongKey();
          filter[placeOf(hash, filter.length)] |= bitsOf(hash);
          LongArrayList page = pages[placeOf(hash, pages.length)];
          page.add(hash);
          page.addElements(page.size(), recent.elements(), entry.getIntValue(), width);
        });
    Pages kept = spill.newPages(pages.length, new long[0]);
    for (int number = 0; number < pages.length; number++) {
      if (!pages[number].isEmpty()) {
        kept.put(number, pages[number].toLongArray());
      }
    }
    older.add(new Generation(kept, pages.length, LongArrayList.wrap(filter)));
    startsByHash.clear();
    recent.clear();
    lastStart = ABSENT;
  }

  private static int placeOf(long hash, int places) {
    return (int) ((HashCommon.murmurHash3(hash) >>> Integer.SIZE) * places >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    long mixed = HashCommon.murmurHash3(hash);
    long bits = 0;
    for (int shift = 0; shift < 30; shift += 6) {
      bits |= 1L << (mixed >>> shift);
    }
    return bits;
  }
}
