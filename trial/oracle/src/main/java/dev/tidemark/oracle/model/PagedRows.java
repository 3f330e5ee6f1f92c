package dev.tidemark.oracle.model;

/** Numbered rows of longs, used in any order, in pages that go to disk past the oracle's budget. */
public final class PagedRows {
  private static final int ROW_BITS = 6;
  private static final int ROW_MASK = (1 << ROW_BITS) - 1;

  private final Pages pages;
  private final int width;
  private int size;

  public PagedRows(int width, Spill spill) {
    this.width = width;
    pages = spill.newPages();
  }

  public int size() {
    return size;
  }

  /** Adds a row of zeros, and returns its number. */
  public int add() {
    if ((size & ROW_MASK) == 0) {
      pages.put(size >> ROW_BITS, new long[width << ROW_BITS]);
    }
    return size++;
  }

  public long get(int row, int column) {
    return pages.read(row >> ROW_BITS)[(row & ROW_MASK) * width + column];
  }

  public void set(int row, int column, long value) {
    pages.edit(row >> ROW_BITS)[(row & ROW_MASK) * width + column] = value;
  }
}
