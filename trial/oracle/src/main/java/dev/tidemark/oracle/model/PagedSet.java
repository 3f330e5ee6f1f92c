package dev.tidemark.oracle.model;

/**
 * A set of numbers that spills. Neighbours share a row and have a bit each, so ids that count up
 * stay in the processor's cache.
 */
public final class PagedSet {
  private static final int NEIGHBOUR_BITS = 6;
  private static final int MEMBERS = 1;

  private final KeyedRows rows;

  public PagedSet(Spill spill) {
    rows = new KeyedRows(1, MEMBERS + 1, spill);
  }

  /** As {@link KeyedRows#foresee}. */
  public void foresee(long number) {
    rows.foresee(number >>> NEIGHBOUR_BITS, 0);
  }

  /** Returns whether it is new to the set. */
  public boolean add(long number) {
    int row = rows.findOrInsert(number >>> NEIGHBOUR_BITS);
    long[] page = rows.edit(row);
    int at = rows.start(row) + MEMBERS;
    long before = page[at];
    page[at] = before | 1L << number;
    return page[at] != before;
  }
}
