package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.model.PagedRows;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.Rows;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One output's writes in rows that spill, for a contract that predicts only when the trial ends.
 */
public final class WriteLog {
  private static final int SEQUENCE = 0;
  private static final int KEY = 1;
  private static final int PARTITION = 2;

  private final List<Batch> batches = new ArrayList<>();
  private final PagedRows columns;
  private final BitSet inTable = new BitSet();
  private final BitSet afterTheEnd = new BitSet();
  private final Write cursor = new Write();

  public WriteLog(Spill spill) {
    columns = new PagedRows(PARTITION + 1, spill);
  }

  /** The batch knows each row by its number in this log. */
  public void add(Batch batch, Rows rows, int index) {
    Write write = cursor.of(batch, size(), rows, index);
    if (write.inTable) {
      inTable.set(size());
    }
    if (!write.beforeTheEnd) {
      afterTheEnd.set(size());
    }
    int row = columns.add();
    long[] page = columns.edit(row);
    page[columns.start(row) + SEQUENCE] = write.sequence;
    page[columns.start(row) + KEY] = write.key;
    page[columns.start(row) + PARTITION] = write.partition;
    batches.add(batch);
  }

  public int size() {
    return batches.size();
  }

  public Batch batch(int row) {
    return batches.get(row);
  }

  public long sequence(int row) {
    return columns.get(row, SEQUENCE);
  }

  /** Valid until the next call. */
  public Write get(int row) {
    cursor.in(batches.get(row), row);
    cursor.sequence = sequence(row);
    cursor.key = columns.get(row, KEY);
    cursor.partition = (int) columns.get(row, PARTITION);
    cursor.inTable = inTable.get(row);
    cursor.beforeTheEnd = !afterTheEnd.get(row);
    return cursor;
  }

  /** Sorts some of its rows into the order in which a reader sees them. */
  public int[] inOrder(int[] rows) {
    IntArrays.mergeSort(rows, (one, other) -> Long.compare(sequence(one), sequence(other)));
    return rows;
  }

  public int[] inOrder() {
    int[] rows = IntStream.range(0, size()).toArray();
    LongArrays.radixSortIndirect(
        rows, IntStream.of(rows).mapToLong(this::sequence).toArray(), true);
    return rows;
  }
}
