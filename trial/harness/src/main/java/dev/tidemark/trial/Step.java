package dev.tidemark.trial;

import dev.tidemark.verdict.Verdict;

/** What a trial does next: it executes a {@link Plan}, or it ends. */
sealed interface Step permits Plan, Step.End {
  /**
   * @param source the execution that the verdict tells of, and that a recording shows
   */
  record End(Plan source, Verdict verdict) implements Step {
    End with(Verdict other) {
      return new End(source, other);
    }
  }
}
