package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.model.LongRows;
import dev.tidemark.oracle.model.RowsByHash;
import dev.tidemark.oracle.model.Spill;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * The addresses of all entries that were forgotten, such as each record that a filter has dropped.
 * They are only listed until somebody asks, since under most right jobs nobody does.
 */
final class Forgotten {
  private final LongRows listed;
  private final RowsByHash indexed;
  private final long[] row = new long[1];

  Forgotten(Spill spill) {
    listed = new LongRows(row.length, spill);
    indexed = new RowsByHash(0, spill);
  }

  void add(long address) {
    row[0] = address;
    listed.add(row);
  }

  boolean contains(long address) {
    if (listed.size() > 0) {
      listed.forEach(listed.size(), each -> indexed.write(each[0], LongArrays.EMPTY_ARRAY));
      listed.clear();
    }
    return indexed.read(address, LongArrays.EMPTY_ARRAY);
  }
}
