package dev.tidemark.oracle.model;

import java.util.function.Consumer;

/**
 * A growing list of rows of longs, which is seldom read. All but its first pages go to disk at
 * once, so that they do not drive busy pages out of the oracle's budget.
 */
public final class LongRows {
  private static final int PAGES_AT_HAND = 32;

  private final Pages earlier;
  private final int width;
  private final int rowsPerPage;
  private long[] page;
  private long size;

  public LongRows(int width, Spill spill) {
    this.width = width;
    earlier = spill.newPages();
    rowsPerPage = Math.max(1, spill.largePageLongs() / 16 / width);
    page = new long[width * rowsPerPage];
  }

  public long size() {
    return size;
  }

  public void add(long[] row) {
    System.arraycopy(row, 0, page, (int) (size++ % rowsPerPage) * width, width);
    if (size % rowsPerPage == 0) {
      int number = (int) (size / rowsPerPage) - 1;
      if (number < PAGES_AT_HAND) {
        earlier.put(number, page.clone());
      } else {
        earlier.putAway(number, page);
      }
    }
  }

  public void clear() {
    for (int number = 0; number < size / rowsPerPage; number++) {
      earlier.clear(number);
    }
    size = 0;
  }

  /** Shows the first so many, in an array that is reused. */
  public void forEach(long count, Consumer<long[]> action) {
    long[] row = new long[width];
    for (int number = 0; (long) number * rowsPerPage < count; number++) {
      long[] rows = number < size / rowsPerPage ? earlier.glance(number) : page;
      for (int at = 0; at < Math.min(rowsPerPage, count - (long) number * rowsPerPage); at++) {
        System.arraycopy(rows, at * width, row, 0, width);
        action.accept(row);
      }
    }
  }
}
