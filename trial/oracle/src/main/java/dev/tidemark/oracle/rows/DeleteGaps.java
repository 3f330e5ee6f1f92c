package dev.tidemark.oracle.rows;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.OptionalInt;

/**
 * Pairs an upsert's deletes with a model's. A job may skip any of a key's writes, but a delete
 * between two of its rows must lie between those rows in the model too. Each write is taken for the
 * earliest that it can be, which is kindest to the job.
 */
final class DeleteGaps {
  private static final int NONE = -1;

  private final RowTable predicted;

  /** By predicted row, the next one of its key. */
  private final int[] next;

  /** By key, the predicted row that the job has come to. */
  private final Long2IntOpenHashMap reached = new Long2IntOpenHashMap();

  private DeleteGaps(RowTable predicted) {
    this.predicted = predicted;
    next = new int[predicted.size()];
    reached.defaultReturnValue(NONE);
    for (int row = next.length - 1; row >= 0; row--) {
      next[row] = reached.put(predicted.keyOf(row), row);
    }
  }

  /**
   * The first row that comes back after a delete which the model lacks there. Empty if the job's
   * rows are not the model's in their order, since a model need not give an upsert's earlier ones.
   *
   * @param survivors the actual rows of the history that survived, in order
   * @param returns those of them that a reader has seen come back
   */
  static OptionalInt firstNeedless(
      RowTable predicted, RowTable actual, int[] survivors, BitSet returns) {
    return new DeleteGaps(predicted).follow(actual, survivors, new BitSet()).isPresent()
        ? OptionalInt.empty()
        : new DeleteGaps(predicted).follow(actual, survivors, returns);
  }

  /** Returns the first row that has no place. */
  private OptionalInt follow(RowTable actual, int[] rows, BitSet returns) {
    for (int row : rows) {
      long key = actual.keyOf(row);
      int at = reached.get(key);
      boolean needsDelete = returns.get(row);
      while (at != NONE && (needsDelete || predicted.identity(at) != actual.identity(row))) {
        needsDelete &= !predicted.isTombstone(at);
        at = next[at];
      }
      if (at == NONE) {
        return OptionalInt.of(row);
      }
      reached.put(key, at);
    }
    return OptionalInt.empty();
  }
}
