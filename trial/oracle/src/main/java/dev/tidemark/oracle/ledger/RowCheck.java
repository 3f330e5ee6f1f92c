package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.model.Lookups;
import dev.tidemark.taps.Rows;

/** Judges the committed rows of one kind of output. */
public interface RowCheck {
  /**
   * Gets ready for some rows that come next, at most {@link Lookups#MOST}. It may account for some,
   * and returns a bit for each of those.
   */
  default long prepare(Rows rows, int from, int to) {
    return 0;
  }

  /** Accounts for a row that the model has a place for. False, and no finding, if it has none. */
  boolean match(Rows rows, int row);

  /** Says what is wrong with a surviving row that did not match. */
  void reject(Rows rows, int row);

  /** Whether a surviving row that did not match is too early, whatever arrives after it. */
  default boolean isEarly(Rows rows, int row) {
    return false;
  }

  /** Reports a surviving row that matched only after a later checkpoint than its own. */
  void aheadOfItsCheckpoint(Rows rows, int row);

  /** Reports a rolled-back row that the model contradicts, before the model forgets the proof. */
  default boolean refute(Rows rows, int row) {
    return false;
  }

  /** Says what is wrong, if anything, with a rolled-back row that never matched. */
  void rejectRolledBack(Rows rows, int row);

  /** Notes surviving rows that were never committed. */
  void stranded(Rows rows);
}
