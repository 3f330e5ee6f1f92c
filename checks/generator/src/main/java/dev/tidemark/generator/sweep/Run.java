package dev.tidemark.generator.sweep;

import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Subject;
import dev.tidemark.worker.supervision.Slot;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * What {@code tidemark run} concludes from some seeds in a row.
 *
 * @param why empty on a pass
 */
record Run(Outcome outcome, long firstSeed, int trials, String why) {
  /** More than most runs need to have tested all that their spec asks for. */
  static final int MOST_TRIALS = 48;

  /**
   * Runs at least so many trials, and goes on while something is untested. It stops at the first
   * failure, and at an inconclusive trial unless it is {@code seeking} a failure.
   */
  static Run of(Slot slot, Subject subject, long firstSeed, int least, boolean seeking)
      throws IOException, InterruptedException {
    slot.open(subject);
    Map<String, Integer> trialsByCell = new HashMap<>();
    String undecided = null;
    for (int trials = 1; ; trials++) {
      long seed = firstSeed + trials - 1;
      Verdict verdict = slot.run(subject, seed);
      if (verdict.outcome() == Outcome.FAIL) {
        return new Run(Outcome.FAIL, firstSeed, trials, "seed " + seed + ": " + blame(verdict));
      }
      if (verdict.outcome() == Outcome.INCONCLUSIVE && undecided == null) {
        undecided = "seed " + seed + ": " + verdict.reason();
      }
      verdict.coverage().forEach(cell -> trialsByCell.merge(cell, 1, Integer::sum));
      if (undecided != null && (!seeking || trials >= least)) {
        return new Run(Outcome.INCONCLUSIVE, firstSeed, trials, undecided);
      }
      String untested = Scope.ofRun(trialsByCell).shortfall();
      if (untested == null && trials >= least) {
        return new Run(Outcome.PASS, firstSeed, trials, "");
      }
      if (untested != null && trials >= MOST_TRIALS) {
        return new Run(Outcome.INCONCLUSIVE, firstSeed, trials, untested);
      }
    }
  }

  private static String blame(Verdict failed) {
    return failed.findings().stream()
        .findFirst()
        .map(finding -> finding.kind() + ": " + finding.message())
        .orElse(String.valueOf(failed.reason()));
  }
}
