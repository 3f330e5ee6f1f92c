package dev.tidemark.oracle.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A growing list of rows of longs, which is seldom read. All but its first pages go to disk at
 * once, so that they do not drive busy pages out of the oracle's budget.
 */
public final class LongRows {
  private static final int PAGES_AT_HAND = 32;

  private final PageFile file;
  private final List<long[]> atHand = new ArrayList<>();
  private final LongArrayList places = new LongArrayList();
  private final int width;
  private final int rowsPerPage;
  private long[] page = LongArrays.EMPTY_ARRAY;
  private int filled;
  private long size;

  public LongRows(int width, Spill spill) {
    this.width = width;
    file = spill.file;
    rowsPerPage = Math.max(1, spill.largePageLongs() / 16 / width);
  }

  public long size() {
    return size;
  }

  public void add(long[] row) {
    if (filled == page.length) {
      page = Arrays.copyOf(page, Math.min(2 * filled + width, width * rowsPerPage));
    }
    System.arraycopy(row, 0, page, filled, width);
    filled += width;
    size++;
    if (filled == width * rowsPerPage) {
      filled = 0;
      if (atHand.size() < PAGES_AT_HAND) {
        atHand.add(page.clone());
      } else {
        places.add(file.store(page));
      }
    }
  }

  public void clear() {
    places.forEach(file::free);
    places.clear();
    atHand.clear();
    filled = 0;
    size = 0;
  }

  private long[] page(int number) {
    if (number == size / rowsPerPage) {
      return page;
    }
    return number < PAGES_AT_HAND
        ? atHand.get(number)
        : file.load(places.getLong(number - PAGES_AT_HAND));
  }

  /** Shows each, in an array that is reused. */
  public void forEach(Consumer<long[]> action) {
    forEach(0, size, action);
  }

  /** The same for a range. */
  public void forEach(long from, long to, Consumer<long[]> action) {
    long[] row = new long[width];
    for (long next = from; next < to; ) {
      long[] rows = page((int) (next / rowsPerPage));
      for (int at = (int) (next % rowsPerPage); at < rowsPerPage && next < to; at++, next++) {
        System.arraycopy(rows, at * width, row, 0, width);
        action.accept(row);
      }
    }
  }
}
