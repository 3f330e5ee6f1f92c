package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Stretch;
import java.util.function.IntFunction;

/**
 * What all rows of one {@link Rows} share, without the rows themselves.
 *
 * @param afterRestart whether its history had been rolled back already, as a zombie's has
 * @param unordered whether it lies in a lake, where no reader could tell an order
 * @param words gives a row's fields by its number, for evidence
 */
public record Batch(
    String transaction,
    long committedAtMillis,
    Stretch stretch,
    boolean afterRestart,
    boolean unordered,
    IntFunction<Object> words) {

  public static Batch of(Rows rows, IntFunction<Object> words) {
    return new Batch(
        rows.transaction(),
        rows.committedAtMillis(),
        rows.stretch(),
        rows.committedAfterRestart(),
        rows.isUnordered(),
        words);
  }

  public boolean survived() {
    return stretch.fate() == Stretch.Fate.SURVIVED;
  }

  Evidence about(int row, String message) {
    return new Evidence(message)
        .at(committedAtMillis)
        .transaction(transaction)
        .actual(words.apply(row));
  }
}
