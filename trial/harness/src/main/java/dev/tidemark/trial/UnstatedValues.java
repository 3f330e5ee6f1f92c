package dev.tidemark.trial;

import dev.tidemark.spec.AsAComparison;
import dev.tidemark.spec.Spec;
import dev.tidemark.trial.scope.Answers;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import java.util.Optional;

/**
 * Stages with no formulas say nothing of the values that a job computes, so they cannot see lost
 * state. Some seeds therefore also compare the job with itself, on few events. The spec has not
 * promised that those values are the same in every run, so a difference leaves the trial undecided.
 */
final class UnstatedValues {
  /** Each run has a seed that takes no shortcuts, and that is one of these. */
  private static final int SEEDS_PER_COMPARISON = 4;

  private static final String DIFFER =
      "the contract has no formulas for an output, and faults change its rows, as they do if a restore loses state. To see how, write its formulas, or draft a spec with init --compare. If a field may rightly differ, mark it 'ignored'. The finding: ";

  private final Harness job;
  private final Optional<Harness> compared;

  UnstatedValues(Harness job) {
    this.job = job;
    Spec spec = job.spec();
    compared =
        spec.logs() != null || spec.isACase()
            ? Optional.empty()
            : AsAComparison.of(spec).flatMap(this::opened);
  }

  private Optional<Harness> opened(Spec comparison) {
    try {
      return Optional.of(job.withSpec(comparison));
    } catch (BadInputException cannotBeCompared) {
      return Optional.empty();
    }
  }

  static boolean areComparedAfter(Verdict own) {
    return own.outcome() == Outcome.PASS && own.seed() % SEEDS_PER_COMPARISON == 0;
  }

  Verdict review(Verdict own, Progress progress) {
    if (compared.isEmpty()) {
      return own;
    }
    Verdict other = progress.aside(() -> compared.get().run(own.seed(), progress));
    if (!other.ending().repeatable()) {
      return Verdict.inconclusive(
          own.seed(), new Ending(other.ending(), "in a comparison, " + other.reason()));
    }
    return other.findings().stream()
        .filter(any -> other.outcome() == Outcome.FAIL && other.ending().ranToEnd())
        .findFirst()
        .map(finding -> new Ending(Ending.Kind.UNDECIDED, DIFFER + inWords(finding)))
        .map(ending -> Answers.revised(own, List.of(), ending, false, own.faults()))
        .orElse(own);
  }

  private static String inWords(Finding finding) {
    return finding.expected() == null || finding.actual() == null
        ? finding.message()
        : "%s Expected %s, but got %s."
            .formatted(finding.message(), finding.expected(), finding.actual());
  }
}
