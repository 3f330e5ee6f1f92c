package dev.tidemark.query.run;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One bucket of the groups that do not fit the heap: their totals so far, and the rows that have
 * come since. The rows are added in whenever they outweigh the totals, so the shelf holds a few
 * times what the groups need, however many rows they have.
 */
final class WaitingGroups {
  /** Each time, all the totals are read and written again. */
  private static final int ROW_BYTES_PER_TOTAL_BYTE = 2;

  /** For each row that the heap may hold. All buckets together then have 256 MiB of rows. */
  private static final long FEWEST_BYTES_PER_ROW = 8;

  private final Shelf shelf;
  private Tape totals;
  private Tape rows;
  private int count;

  WaitingGroups(Shelf shelf) {
    this.shelf = shelf;
    totals = new Tape(shelf);
    rows = new Tape(shelf);
  }

  /** No row of the group may be waiting. */
  void keep(@Nullable Object[] saved) {
    totals.add(saved);
    count++;
  }

  void add(@Nullable Object[] row) {
    rows.add(row);
  }

  /**
   * @param mostGroups so many fit the heap. A bucket with more is split at the end instead.
   */
  boolean isDue(int mostGroups) {
    return count <= mostGroups
        && rows.bytes()
            > Math.max(
                FEWEST_BYTES_PER_ROW * shelf.mostRows, ROW_BYTES_PER_TOTAL_BYTE * totals.bytes());
  }

  /** Hands over all that it has, the totals first, and gives their room back to the shelf. */
  void drain(Consumer<@Nullable Object[]> toRestore, RowSink toAdd) {
    Tape earlier = totals;
    Tape later = rows;
    totals = new Tape(shelf);
    rows = new Tape(shelf);
    count = 0;
    earlier.drain(toRestore::accept);
    later.drain(toAdd);
  }
}
