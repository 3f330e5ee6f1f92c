package dev.tidemark.oracle.model;

import dev.tidemark.taps.Invariant;

/**
 * {@link PagedRows} that are found by a key, which is their first column or their first two. Only
 * the index stays in memory, with 16 to 32 bytes for each row.
 */
public final class KeyedRows extends PagedRows {
  public static final int NONE = -1;

  private static final long GOLDEN = 0x9E3779B97F4A7C15L;
  private static final long HASH = -1L << Integer.SIZE;
  private static final long EMPTY = 0;

  private final boolean paired;

  /**
   * Open addressing. A slot holds half a hash above a row's number plus one. The hash's top bits
   * are its place, so slots move without a look at their rows, which may be on disk.
   */
  private long[] slots = new long[16];

  private int shift = Long.numberOfLeadingZeros(slots.length - 1);
  private int indexed;

  /**
   * @param keyColumns 1 or 2
   * @param width with the key
   */
  public KeyedRows(int keyColumns, int width, Spill spill) {
    super(width, spill);
    paired = keyColumns == 2;
  }

  public int find(long key) {
    return find(key, 0);
  }

  public int find(long key, long second) {
    long hash = hash(key, second);
    for (int at = home(hash); slots[at] != EMPTY; at = after(at)) {
      if ((slots[at] & HASH) == hash) {
        int row = (int) slots[at] - 1;
        long[] page = read(row);
        if (page[start(row)] == key && (!paired || page[start(row) + 1] == second)) {
          return row;
        }
      }
    }
    return NONE;
  }

  public int findOrInsert(long key) {
    int row = find(key);
    return row == NONE ? insert(key) : row;
  }

  public int insert(long key) {
    return insert(key, 0);
  }

  /** Adds a row for a key that has none. Its other columns are 0. */
  public int insert(long key, long second) {
    int row = add();
    long[] page = edit(row);
    page[start(row)] = key;
    if (paired) {
      page[start(row) + 1] = second;
    }
    if (++indexed > slots.length / 2) {
      grow();
    }
    place(hash(key, second) | (row + 1L));
    return row;
  }

  /** Removes a row that was inserted. */
  public void delete(int row) {
    int gap = slotOf(row);
    int mask = slots.length - 1;
    for (int at = after(gap); slots[at] != EMPTY; at = after(at)) {
      if (((at - home(slots[at])) & mask) >= ((at - gap) & mask)) {
        slots[gap] = slots[at];
        gap = at;
      }
    }
    slots[gap] = EMPTY;
    indexed--;
    remove(row);
  }

  /** Removes a row that was inserted. One with the same key, which was only added, is found now. */
  public void replace(int row, int heir) {
    int at = slotOf(row);
    slots[at] = (slots[at] & HASH) | (heir + 1L);
    remove(row);
  }

  private int slotOf(int row) {
    long[] page = read(row);
    int at = home(hash(page[start(row)], paired ? page[start(row) + 1] : 0));
    while ((int) slots[at] != row + 1) {
      Invariant.check(slots[at] != EMPTY, "a row is found by its key", "a gap in the index");
      at = after(at);
    }
    return at;
  }

  private void grow() {
    long[] before = slots;
    slots = new long[2 * before.length];
    shift--;
    for (long slot : before) {
      if (slot != EMPTY) {
        place(slot);
      }
    }
  }

  private void place(long slot) {
    int at = home(slot);
    while (slots[at] != EMPTY) {
      at = after(at);
    }
    slots[at] = slot;
  }

  private static long hash(long key, long second) {
    long mixed = key * GOLDEN + second;
    return ((mixed ^ (mixed >>> Integer.SIZE)) * GOLDEN) & HASH;
  }

  private int home(long hash) {
    return (int) (hash >>> shift);
  }

  private int after(int at) {
    return (at + 1) & (slots.length - 1);
  }
}
