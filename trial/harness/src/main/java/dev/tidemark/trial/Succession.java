package dev.tidemark.trial;

import dev.tidemark.oracle.compare.Comparison;
import dev.tidemark.sim.spi.EngineProvider;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.FormerTerms;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.faults.FaultKind;
import dev.tidemark.trial.plans.History;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Step;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.RestoreCells;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.Scope.Gap;
import dev.tidemark.verdict.Subject;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * A trial after a deployed release, which had a contract of its own. If that release keeps today's
 * too, rows are judged across the upgrade. If not, the new release is judged by itself, and a
 * {@link BareRestore} tries the upgrade.
 *
 * @param own the commit, with its own release in the place of both
 * @param judged runs a commit's whole trial
 */
record Succession(
    Commit own,
    FormerTerms terms,
    Progress progress,
    BiFunction<Commit, Recording, Verdict> judged) {
  private static final String UNJUDGED =
      "they are judged only where the deployed commit runs, and keeps this contract";
  private static final String CURE =
      " (if this commit reads that one's state as it was meant, say assume: {%s: true})"
          .formatted(Assumption.COMPATIBLE_STATE);

  Verdict run(BareRestore restore, Recording recording) {
    try {
      return decide(restore, recording);
    } catch (History.Exit stopped) {
      return ((Step.End) stopped.step).verdict();
    }
  }

  private Verdict decide(BareRestore restore, Recording recording) {
    boolean differs = !terms.mayKeepContract();
    if (!differs) {
      Verdict both = judged.apply(own.hostedBy(engines()), recording);
      if (stands(both)) {
        return both.coverage().isEmpty()
                || both.coverage().contains(RestoreCells.UPGRADE_FROM_PREVIOUS)
            ? both
            : both.withCells(unjudgedRows(false));
      }
      recording.forget();
      differs = releasesDisagree(both);
    }
    Verdict alone = judged.apply(own, recording);
    List<String> coverage = new ArrayList<>(alone.coverage());
    coverage.removeAll(ofTheUpgrade(alone));
    alone = alone.withCoverage(coverage);
    if (alone.outcome() != Outcome.PASS) {
      return coverage.isEmpty() ? alone : alone.withCells(List.of(RestoreCells.WITHOUT_PREVIOUS));
    }
    Verdict restored = restore.run(recording);
    if (restored.outcome() != Outcome.PASS) {
      return restored;
    }
    boolean upgraded = restored.coverage().contains(RestoreCells.UPGRADE_FROM_PREVIOUS);
    return alone
        .withCells(ofTheUpgrade(restored))
        .withCells(unjudgedRows(upgraded && (differs || !formerPassesWithoutFaults())));
  }

  /**
   * Under another contract, only those trials judge an upgrade that comes too early to matter. So
   * then no other trial makes up for this one. It does if the deployed release only has a rare bug.
   */
  private List<String> unjudgedRows(boolean underAnotherContract) {
    Spec spec = own.spec();
    GapKind kind = GapKind.ROWS_ACROSS_UPGRADE;
    Subject rows = Subject.ROWS_ACROSS_THE_UPGRADE;
    if (spec.assume().has(Assumption.COMPATIBLE_STATE)
        || spec.isACase()
        || spec.faults().exclude().contains(FaultKind.UPGRADE)) {
      return cells(List.of(kind.unless(true, rows, UNJUDGED)));
    }
    return underAnotherContract
        ? kind.target(rows.toString(), UNJUDGED + CURE, false).cells()
        : cells(List.of(kind.of(rows, UNJUDGED + CURE)));
  }

  /** A log cannot be made small, so behind one the answer is no. */
  private boolean formerPassesWithoutFaults() {
    Spec spec = own.spec();
    if (spec.logs() != null) {
      return false;
    }
    Spec small = Plan.FIRST.with(Plan.Twist.FEW_EVENTS, Plan.Twist.NO_FAULTS).appliedTo(spec);
    Commit former = own.studying(small).hostedBy(OneRelease.previous(engines(), spec.pipeline()));
    Verdict control = progress.aside(() -> judged.apply(former, Recording.NOTHING));
    return BareRestore.repeatable(control).outcome() == Outcome.PASS;
  }

  /** Under a comparison, each release is its own standard, unless both gave the same rows. */
  private boolean releasesDisagree(Verdict both) {
    return both.outcome() == Outcome.INCONCLUSIVE
        && both.ending() == Ending.Kind.UNDECIDED
        && !String.valueOf(both.reason()).contains(Comparison.DID_NOT_RECUR)
        && own.spec().contract().basis() == Contract.Basis.FAULT_FREE;
  }

  private boolean stands(Verdict both) {
    if (both.outcome() == Outcome.PASS
        || !both.ending().repeatable()
        || (both.outcome() == Outcome.FAIL
            && both.coverage().contains(RestoreCells.WITHOUT_PREVIOUS))) {
      return true;
    }
    progress.show(Optional.empty());
    if (releasesDisagree(both)) {
      return false;
    }
    Commit former = own.hostedBy(OneRelease.previous(engines(), own.spec().pipeline()));
    Verdict control = judged.apply(former, Recording.NOTHING);
    progress.show(Optional.empty());
    return BareRestore.repeatable(control).outcome() == Outcome.PASS
        || (both.outcome() == Outcome.FAIL && control.ending() == Ending.Kind.UNASSUMED);
  }

  private EngineProvider engines() {
    return OneRelease.behind(own.engines());
  }

  /** The cells that say whether state of the previous release was restored. */
  private static List<String> ofTheUpgrade(Verdict verdict) {
    return verdict.coverage().contains(RestoreCells.UPGRADE_FROM_PREVIOUS)
        ? List.of(RestoreCells.UPGRADE_FROM_PREVIOUS)
        : cells(
            verdict.notChecked().stream()
                .filter(gap -> gap.what().equals("the upgrade from the previous release"))
                .toList());
  }

  private static List<String> cells(List<Gap> gaps) {
    return new Scope(List.of(), gaps, null).cells();
  }
}
