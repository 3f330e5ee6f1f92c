package dev.tidemark.trial.plans;

import static dev.tidemark.trial.plans.Plan.Twist.FEW_EVENTS;
import static dev.tidemark.trial.plans.Plan.Twist.SPARSE;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.trial.plans.Observations.Hindrance;
import dev.tidemark.trial.plans.Step.End;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import java.util.Optional;
import java.util.function.Function;

/**
 * Picks the size of an execution whose span or resends Tidemark has made up. One that is added to a
 * seed's own needs no more events than a trial of the default size. One that is beyond its {@link
 * StepBudget} is repeated with fewer, and if no size fits, it decides nothing: what it was to test
 * is then still owed.
 *
 * @param judge gives a plan's verdict, with its controls
 */
record Sizes(Spec spec, History history, Function<Plan, End> judge) {
  /** For an execution beside the seed's own. Where fewer events leave a doubt, all decide. */
  Optional<End> added(Plan plan) {
    return fitting(plan.trimmedFor(spec))
        .flatMap(end -> leavesADoubt(end) ? fitting(plan) : Optional.of(end));
  }

  /** With all of the plan's events, or as many as fit. */
  Optional<End> fitting(Plan plan) {
    End end = judge.apply(plan);
    if (isTooLarge(end)) {
      return smaller(plan).flatMap(this::fitting);
    }
    // So few events over so long a span may be no traffic that the contract can judge.
    boolean undecided =
        plan.has(SPARSE)
            && end.verdict().outcome() == Outcome.INCONCLUSIVE
            && hindranceOf(end) != Hindrance.LOOP;
    return undecided ? Optional.empty() : Optional.of(end);
  }

  /** Whether its budget has ended it, so that no control could say more. */
  boolean ranOut(End end) {
    return isTooLarge(end) || (isOutOfBudget(end) && end.source().has(SPARSE));
  }

  private boolean isTooLarge(End end) {
    Hindrance hindrance = hindranceOf(end);
    return isOutOfBudget(end)
        && (end.source().has(SPARSE)
            ? hindrance != Hindrance.LOOP
            : end.source().spanFactor() > 1 && hindrance == Hindrance.TOO_LARGE);
  }

  private Optional<Plan> smaller(Plan plan) {
    Plan trimmed = plan.trimmedFor(spec);
    if (!trimmed.equals(plan)) {
      return Optional.of(trimmed);
    }
    // Inputs go idle between few events, and a comparison takes nothing to be late.
    boolean mayStarve = !plan.has(SPARSE) && spec.contract().basis() == Contract.Basis.FAULT_FREE;
    return Optional.of(plan.with(SPARSE, FEW_EVENTS))
        .filter(few -> !mayStarve && !few.appliedTo(spec).equals(plan.appliedTo(spec)));
  }

  private static boolean leavesADoubt(End end) {
    return end.verdict().outcome() == Outcome.INCONCLUSIVE && end.verdict().ending().ranToEnd();
  }

  private static boolean isOutOfBudget(End end) {
    return end.verdict().outcome() == Outcome.INCONCLUSIVE
        && end.verdict().ending() == Ending.Kind.OUT_OF_BUDGET;
  }

  private Hindrance hindranceOf(End end) {
    return history.of(end.source()).hindrance();
  }
}
