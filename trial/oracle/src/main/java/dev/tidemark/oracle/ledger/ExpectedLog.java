package dev.tidemark.oracle.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The {@link Expected} of many rows, in flat columns, by the number of each. */
public final class ExpectedLog {
  private final LongArrayList times = new LongArrayList();
  private final LongArrayList dues = new LongArrayList();
  private final IntArrayList epochs = new IntArrayList();
  private final LongArrayList lanes = new LongArrayList();
  private final LongArrayList ranks = new LongArrayList();
  private final Expected cursor = new Expected();

  public void add(Expected row) {
    times.add(row.time);
    dues.add(row.due);
    epochs.add(row.epoch);
    lanes.add(row.lane);
    ranks.add(row.rank);
  }

  /** Valid until the next call. */
  public Expected get(int row) {
    cursor.of(times.getLong(row), dues.getLong(row), epochs.getInt(row));
    cursor.lane = lanes.getLong(row);
    cursor.rank = ranks.getLong(row);
    return cursor;
  }
}
