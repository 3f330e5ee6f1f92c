package dev.tidemark.trial.plans;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.trial.plans.Step.End;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Happening.Kind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.PlannedSeeds;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * A key's later events can write over the loss of an earlier one. In production any event may be
 * its key's last. So a trial that has passed is executed again, with an input that ends where a
 * restart may have lost something. Until then, both executions are the same.
 *
 * @param judge gives a plan's verdict
 */
public record EarlyEnds(Spec spec, long seed, History history, Function<Plan, End> judge) {
  private static final int RESTORE_TURN = 0;

  /** An early end can only add a failure. A write that a crash left open may be such a loss. */
  public End review(End whole) {
    Verdict own = whole.verdict();
    boolean leftOpen = own.findings().isEmpty() && own.ending() == Ending.Kind.UNRESOLVED;
    if (own.outcome() != Outcome.PASS && !leftOpen) {
      return whole;
    }
    for (Plan shorter : endsOf(whole.source(), !leftOpen)) {
      End end = judge.apply(shorter);
      if (end.verdict().outcome() == Outcome.FAIL && passesWithoutFaults(shorter)) {
        return end.with(
            end.verdict()
                .withSentence(
                    "The trial's input ended at %s, since later events would hide this."
                        .formatted(
                            Happening.clock(Objects.requireNonNull(shorter.endsAtMillis())))));
      }
    }
    return whole;
  }

  /** The end may part events that belong together, and its long silence is none of the spec's. */
  private boolean passesWithoutFaults(Plan plan) {
    End calm = judge.apply(plan.with(Plan.Twist.NO_FAULTS, Plan.Twist.NO_ABORTS));
    return calm.verdict().outcome() != Outcome.FAIL;
  }

  /**
   * @param passed if not, a write was left open, and only this execution can show whether it is
   *     lost
   */
  private List<Plan> endsOf(Plan whole, boolean passed) {
    List<Plan> ends = new ArrayList<>();
    skipsIn(history.of(whole).timeline()).forEach(atMillis -> ends.add(ending(whole, atMillis)));
    Contract contract = spec.contract();
    // A window's rows are final soon, so any time is the end of some.
    if (contract.upserts()
        && contract.basis() != Contract.Basis.WINDOW
        && Math.floorMod(seed, PlannedSeeds.GROUP) == RESTORE_TURN) {
      firstRestoredCheckpointIn(history.of(whole).timeline())
          .map(atMillis -> passed ? trimmedEnd(whole, atMillis) : ending(whole, atMillis))
          .ifPresent(ends::add);
    }
    return ends;
  }

  /**
   * Any restore will do, so a large trial asks this of fewer events. They meet the same faults, and
   * mostly restore the same checkpoint. If not, their execution shows which.
   */
  private Plan trimmedEnd(Plan whole, long atMillis) {
    Plan trimmed = whole.trimmedFor(spec);
    if (trimmed.equals(whole)) {
      return ending(whole, atMillis);
    }
    End tried = judge.apply(ending(trimmed, atMillis));
    return firstRestoredCheckpointIn(history.of(tried.source()).timeline())
        .filter(own -> tried.verdict().ending().ranToEnd())
        .map(own -> ending(trimmed, tried.verdict().outcome() == Outcome.FAIL ? atMillis : own))
        .orElse(ending(whole, atMillis));
  }

  private static Plan ending(Plan plan, long atMillis) {
    return plan.with(Plan.Twist.ASIDE).endingAt(atMillis);
  }

  /** For each restart, when a source first began after records that it had not read. */
  private static List<Long> skipsIn(List<Happening> timeline) {
    List<Long> times = new ArrayList<>();
    boolean restarted = false;
    for (Happening step : timeline) {
      if (step.kind() == Kind.SKIP && restarted) {
        times.add(step.atMillis());
      }
      restarted = step.kind() == Kind.RESTORE || (restarted && step.kind() != Kind.SKIP);
    }
    return times;
  }

  /** When it began. What came later is read again, and so mends whatever the restore has lost. */
  private static Optional<Long> firstRestoredCheckpointIn(List<Happening> timeline) {
    return timeline.stream()
        .filter(step -> step.kind() == Kind.RESTORE)
        .flatMap(
            restore ->
                timeline.stream()
                    .filter(step -> step.kind() == Kind.TRIGGER)
                    .filter(step -> step.checkpoint() == restore.checkpoint()))
        .map(Happening::atMillis)
        .findFirst();
  }
}
