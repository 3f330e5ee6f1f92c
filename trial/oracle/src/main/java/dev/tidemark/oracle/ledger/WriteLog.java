package dev.tidemark.oracle.ledger;

import dev.tidemark.taps.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** One output's writes in flat columns, for a contract that predicts only when the trial ends. */
public final class WriteLog {
  private final List<Batch> batches = new ArrayList<>();
  private final LongArrayList sequences = new LongArrayList();
  private final LongArrayList keys = new LongArrayList();
  private final IntArrayList partitions = new IntArrayList();
  private final BitSet inTable = new BitSet();
  private final BitSet afterTheEnd = new BitSet();
  private final Write cursor = new Write();

  /** The batch knows each row by its number in this log. */
  public void add(Batch batch, Rows rows, int index) {
    Write write = cursor.of(batch, size(), rows, index);
    inTable.set(size(), write.inTable);
    afterTheEnd.set(size(), !write.beforeTheEnd);
    sequences.add(write.sequence);
    keys.add(write.key);
    partitions.add(write.partition);
    batches.add(batch);
  }

  public int size() {
    return batches.size();
  }

  public Batch batch(int row) {
    return batches.get(row);
  }

  public long sequence(int row) {
    return sequences.getLong(row);
  }

  /** Valid until the next call. */
  public Write get(int row) {
    cursor.in(batches.get(row), row);
    cursor.sequence = sequences.getLong(row);
    cursor.key = keys.getLong(row);
    cursor.partition = partitions.getInt(row);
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
    return inOrder(IntStream.range(0, size()).toArray());
  }
}
