package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.taps.Rows;
import org.jspecify.annotations.Nullable;

/**
 * What {@link OpenRows} asks of a contract about one output. The contract keeps each entry's
 * values, and words what is wrong with a row. Most methods speak of the committed row that it read
 * last.
 */
public interface Predictions {
  /** As {@link RowCheck#prepare}. */
  default long prepare(Rows rows, int from, int to) {
    return 0;
  }

  /** False if the row is not in the output's format, and {@link #problem} says why. */
  boolean read(Rows rows, int index);

  String problem();

  /** Whether a row with an entry's address was meant to be that entry's, though it disagrees. */
  default boolean addressesTell() {
    return true;
  }

  /** Where its entry waits. */
  long address(Rows rows, int index);

  /** The same for two rows that repeat each other. */
  long fingerprint(Rows rows, int index);

  boolean agrees(int entry, Rows rows);

  /** In how many fields it differs. */
  int distance(int entry);

  /** Evidence whose subject is the row. */
  Evidence about(Rows rows, int index, String predicate);

  /** The row is that entry's. The contract may add to its terms what it has learnt since. */
  default void matched(int entry, Expected terms, Rows rows, int index) {}

  /** The row waits at that entry's address, and has other values or must not come at all. */
  void reportMismatch(int entry, Rows rows, int index);

  /** The row has survived, and no entry waits at its address. */
  void reportStranger(Rows rows, int index);

  /** No entry waits for it any more, but one may have before it was forgotten. */
  default void forgotTooSoon() {}

  /** The row was rolled back and may stay, if its own history gives it. */
  void holdToItsHistory(Rows rows, int index);

  void reportMissing(int entry, @Nullable String transaction);
}
