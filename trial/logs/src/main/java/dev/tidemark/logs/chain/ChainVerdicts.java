package dev.tidemark.logs.chain;

import dev.tidemark.spec.Spec;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Makes one verdict of those of a chain's jobs. Fail beats inconclusive, and the earliest job is
 * told.
 */
public final class ChainVerdicts {
  private static final String AT_FAULT = "hosting/job-at-fault/";

  private ChainVerdicts() {}

  /** The name of the job whose trial a verdict tells of, if that is a chain's and did not pass. */
  public static Optional<String> jobAtFault(Verdict verdict) {
    return verdict.coverage().stream()
        .filter(cell -> cell.startsWith(AT_FAULT))
        .map(cell -> cell.substring(AT_FAULT.length()))
        .findFirst();
  }

  /**
   * Those of a failed trial that one job's trial has too, so that they can be shrunk.
   *
   * @throws BadInputException if there are none
   */
  public static List<Finding> findingsOfOneJob(Verdict failed) {
    List<Finding> own =
        failed.findings().stream().filter(each -> !ChainWords.isAboutATopic(each)).toList();
    if (own.isEmpty()) {
      throw new BadInputException(
          "The fault lies between two jobs, so no one job's trial can be shrunk. "
              + failed.findings().get(0).message());
    }
    return own;
  }

  /** A job's own verdict, with its name in whatever keeps it from passing. */
  public static Verdict named(Verdict own, Spec job) {
    if (own.outcome() == Outcome.PASS) {
      return own;
    }
    String start = "In the job " + job.pipeline().name() + ": ";
    Verdict told = own.withStart(start);
    return own.coverage().isEmpty()
        ? told
        : told.withCells(List.of(AT_FAULT + job.pipeline().name()));
  }

  /**
   * A job's verdict with what those upstream assumed and left unchecked. Its size is theirs, since
   * its own differs from seed to seed.
   */
  public static Verdict after(List<JobRun> upstream, Verdict own) {
    for (Outcome outcome : List.of(Outcome.FAIL, Outcome.INCONCLUSIVE)) {
      Optional<Verdict> earliest =
          upstream.stream()
              .map(JobRun::verdict)
              .filter(each -> each.outcome() == outcome)
              .findFirst();
      if (earliest.isPresent()
          && (outcome == Outcome.FAIL
              || (own.outcome() != Outcome.FAIL && own.ending().repeatable()))) {
        return earliest.get();
      }
    }
    if (upstream.isEmpty() || own.coverage().isEmpty()) {
      return own;
    }
    List<String> cells = new ArrayList<>(own.coverage());
    cells.removeAll(sizeOf(own));
    for (JobRun job : upstream) {
      job.verdict().coverage().stream().filter(Scope::isPartOfOne).forEach(cells::add);
      cells.removeAll(sizeOf(job.verdict()));
    }
    cells.addAll(sizeOf(upstream.get(0).verdict()));
    return own.withCoverage(List.of()).withCells(cells);
  }

  /** The own verdict of a job upstream, with its name in all that it assumed and left unchecked. */
  public static Verdict scoped(Verdict own, Spec job) {
    String start = job.pipeline().name() + ": ";
    Scope scope = own.withTargets(List.of()).scope();
    Scope renamed =
        new Scope(
            scope.assumed().stream()
                .map(each -> new Scope.Assumed(start + each.key(), each.value()))
                .toList(),
            scope.notChecked().stream().map(gap -> gap.after(start)).toList(),
            scope.size());
    return own.withCoverage(
            own.coverage().stream().filter(cell -> !Scope.isPartOfOne(cell)).toList())
        .withCells(renamed.cells())
        .withTargets(own.targets().stream().map(each -> each.after(start)).toList());
  }

  private static List<String> sizeOf(Verdict verdict) {
    return new Scope(List.of(), List.of(), verdict.size()).cells();
  }
}
