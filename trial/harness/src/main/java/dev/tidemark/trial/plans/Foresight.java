package dev.tidemark.trial.plans;

import dev.tidemark.oracle.checks.Hindsight;
import dev.tidemark.sim.spi.LineageGap;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.trial.plans.Plan.Lessons;
import dev.tidemark.trial.plans.Step.End;
import dev.tidemark.verdict.Outcome;
import java.util.Optional;
import java.util.Set;

/**
 * Spares a large trial the execution that only learns that its sink buffers rows, which must then
 * be judged by their values: see {@link Withdrawal}. A small execution of the same seed shows that
 * as well.
 *
 * <p>It can only pass a trial, and only if the large execution has the very gap in lineage that was
 * foreseen. It is then the one that would have come second.
 */
public record Foresight(Spec spec, Rehearsal rehearsal, History history) {
  /** With fewer, starting the job is too much of an execution's cost. */
  private static final long FEWEST_EVENTS = 100_000;

  /** Seeds differ in how a table's sink batches, so the rehearsal's cannot speak for those. */
  static boolean suits(Spec spec, Observations rehearsed) {
    Contract contract = spec.contract();
    boolean followsLineage =
        contract.basis() == Contract.Basis.WINDOW || contract.basis() == Contract.Basis.STAGES;
    return gapToJudgeBy(rehearsed).isPresent()
        || (followsLineage
            && contract.outputs().keySet().stream().anyMatch(spec.pipeline()::hasTable));
  }

  /** Empty if the plan must be executed as it is. */
  public Optional<End> pass(Plan plan) {
    if (!rehearsal.mayBufferRows()
        || !plan.lessons().equals(Lessons.NONE)
        || plan.eventsUnder(spec) < FEWEST_EVENTS) {
      return Optional.empty();
    }
    Plan small = Plan.FIRST.withOwnSinks(plan.ownSinks()).with(Plan.Twist.SMALL, Plan.Twist.ASIDE);
    return gapToJudgeBy(history.of(small)).flatMap(gap -> byValues(plan, gap.rowsHeld(), true));
  }

  /**
   * @param mayRetry whether to try the other answer, as few events may hold no row over a barrier
   */
  private Optional<End> byValues(Plan plan, boolean rowsHeld, boolean mayRetry) {
    Plan taught =
        plan.taught(new Lessons(new Hindsight(true, true, rowsHeld, null), Set.of(), Set.of()));
    Observations seen = history.of(taught);
    LineageGap gap = seen.sightings().gap();
    if (gap == null || gap.atArrivals()) {
      return Optional.empty();
    }
    if (gap.rowsHeld() != rowsHeld) {
      return mayRetry ? byValues(plan, gap.rowsHeld(), false) : Optional.empty();
    }
    return Optional.of(new End(taught, seen.verdict()))
        .filter(end -> end.verdict().outcome() == Outcome.PASS);
  }

  private static Optional<LineageGap> gapToJudgeBy(Observations seen) {
    return Optional.ofNullable(seen.sightings().gap())
        .filter(gap -> Withdrawal.forSecondExecution(seen) != null);
  }
}
