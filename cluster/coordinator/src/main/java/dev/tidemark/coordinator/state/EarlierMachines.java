package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;

/**
 * Looks for a machine among the verdicts from before cluster version 0.10, when the state noted no
 * machines. That takes a scan, so the leader does it outside the log. An instance serves one
 * search.
 */
final class EarlierMachines {
  /** A few seconds' worth. */
  static final int MOST_ROWS = 3_000_000;

  private final Rows rows;
  private int rowsLeft;
  private boolean found;

  EarlierMachines(Rows rows, int mostRows) {
    this.rows = rows;
    rowsLeft = mostRows;
  }

  /** True too if there are more such verdicts than it may read. */
  boolean mayInclude(String machine) {
    int hash = machine.hashCode();
    if (rows.get(Key.machine(hash)) != null) {
      return true;
    }
    boolean areListed = EarlierFailures.haveMoved(rows);
    for (long commit = Counters.load(rows).commits(); commit > 0 && !found; commit--) {
      if (!areListed || rows.get(Key.earlierWordsOf(commit)) != null) {
        byte[] table = Key.verdictsOf(commit);
        rows.scan(
            table,
            table,
            (key, row) -> {
              found = Saved.workerOf(row) == hash || --rowsLeft < 0;
              return !found;
            });
      }
    }
    return found;
  }
}
