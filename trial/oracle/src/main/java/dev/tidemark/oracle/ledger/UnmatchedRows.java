package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Findings;
import dev.tidemark.taps.Rows;
import java.util.ArrayList;
import java.util.List;

/**
 * Surviving rows for which the model has no place. Each is wrong, but how may show only later: if a
 * sink does not align its barriers, it commits rows that stem from behind them, and the model gets
 * those events with the next checkpoint.
 *
 * <p>So each row is tried again for a while. A first execution reports it at once, so that the
 * failure stands if the trial hangs, and only notes if it had to be taken back. A second one waits.
 */
final class UnmatchedRows {
  private static final int CHECKPOINTS_WAITED = 3;

  private record Waiting(RowCheck check, Rows rows, int row, boolean early, int since) {}

  private final Findings findings;
  private final boolean reportsAtOnce;
  private final List<Waiting> waiting = new ArrayList<>();
  private int checkpoints;

  UnmatchedRows(Findings findings, boolean secondExecution) {
    this.findings = findings;
    reportsAtOnce = !secondExecution;
  }

  void add(RowCheck check, Rows rows, int row) {
    boolean early = check.isEarly(rows, row);
    if (early || reportsAtOnce) {
      check.reject(rows, row);
    }
    waiting.add(new Waiting(check, rows, row, early, checkpoints));
  }

  /** The model has taken in one more checkpoint. */
  void revisit() {
    checkpoints++;
    waiting.removeIf(this::settle);
  }

  private boolean settle(Waiting next) {
    if (next.check.match(next.rows, next.row)) {
      if (!next.early && reportsAtOnce) {
        findings.overtaken();
      } else if (!next.early) {
        next.check.aheadOfItsCheckpoint(next.rows, next.row);
      }
      return true;
    }
    // An early row may yet be the total that its window owes, which must not be called lost.
    if (checkpoints - next.since < CHECKPOINTS_WAITED
        || (next.early && next.check.isEarly(next.rows, next.row))) {
      return false;
    }
    reject(next);
    return true;
  }

  void rejectAll() {
    waiting.forEach(this::reject);
    waiting.clear();
  }

  private void reject(Waiting next) {
    if (!next.early && !reportsAtOnce) {
      next.check.reject(next.rows, next.row);
    }
  }
}
