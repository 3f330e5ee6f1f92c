package dev.tidemark.trial;

import static dev.tidemark.trial.Plan.Twist.ASIDE;
import static dev.tidemark.trial.Plan.Twist.CLOCK_SET_BACK;
import static dev.tidemark.trial.Plan.Twist.CLOSE_CHECKPOINTS;
import static dev.tidemark.trial.Plan.Twist.LASTING_STATE;
import static dev.tidemark.trial.Plan.Twist.LATE_RESENDS;
import static dev.tidemark.trial.Plan.Twist.NO_FAULTS;
import static dev.tidemark.trial.Plan.Twist.SHORT_WAITS;

import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.Stretching;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.trial.Step.End;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.SpanCells;
import dev.tidemark.verdict.Target;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.durations.Durations;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Tests the job's timers and the contract's durations that a trial was too short for. A timer that
 * fires only as the input ends leaves a state that no record meets. So a trial that passes with
 * such a one is executed again, over a span that holds it.
 *
 * <p>If that execution does not pass, it takes the first's place. Otherwise the first stands, and
 * gains what the other has put to the test.
 *
 * @param overOneSpan the rest of a {@link Decision}
 */
record LongerSpans(Spec spec, History history, Function<Plan, End> overOneSpan) {
  private static final int MOST_SPANS = 3;

  /** A timer that waits for a quiet key needs sparser events, however short it is. */
  private static final int LEAST_STEP = 8;

  /** So that timers which are set all through the first third fire with a third still to come. */
  private static final int TIMERS_IN_A_SPAN = 3;

  /** If a span of three would make events late. */
  private static final double LEAST_TIMERS_IN_A_SPAN = 1.25;

  private static final String STARVED =
      "the rows differ over a span that holds the job's timers and the contract's durations, but its events were so few that an input went idle between them, which can make some late. Raise workload.events until there are three in each idleness timeout, shorten the timers for the test, or name their operator under assume.harmless-expiry";

  private static final String RESENT =
      "The trial was executed again with records that are sent again later, but sooner than assume.harmless-expiry trusts the job to forget them. If a shorter time is meant, name it there, as in [seen after 30m].";

  /** How many timers may set another in one execution: so many, or so many for each event. */
  private static final long REPEATS = 2_000_000;

  private static final long REPEATS_PER_EVENT = 25;

  End judge() {
    End first = overOneSpan.apply(Plan.FIRST);
    if (first.verdict().outcome() != Outcome.PASS || spec.workload().cutDown()) {
      return first;
    }
    if ((history.of(first.source()).sightings().expiresTooSoon() || trustsADeduplication())
        && !Stretching.withLateResends(spec).equals(spec)) {
      End resent = overOneSpan.apply(Plan.FIRST.with(LATE_RESENDS));
      if (resent.verdict().outcome() != Outcome.PASS) {
        return resent;
      }
    }
    TimersLeft left = leftBy(first);
    boolean daily = left.rowsAwaitATimeOfDay();
    List<Target> targets = new ArrayList<>(first.verdict().targets());
    long passed = 1;
    for (int count = 0; count < MOST_SPANS && left.longestMillis() > 0; count++) {
      long factor = factorAfter(passed, left);
      if (factor == passed) {
        break;
      }
      End longer = over(factor);
      if (longer.verdict().outcome() != Outcome.PASS) {
        return longer.with(unlessStarved(longer.verdict(), factor));
      }
      passed = factor;
      left = leftBy(longer);
      longer.verdict().targets().stream().filter(each -> counts(each, daily)).forEach(targets::add);
    }
    long unstatedMillis = Durations.unstatedMillis(spec, first.verdict().seed());
    if (unstatedMillis > passed * spec.workload().spanMillis()) {
      // No target rests on this guess, so only a failure says anything.
      long factor = factorAfter(passed, new TimersLeft(unstatedMillis, left.repeats(), false));
      if (factor > passed && over(factor).verdict().outcome() == Outcome.FAIL) {
        return over(factor);
      }
    }
    Verdict gained = first.verdict().withTargets(Target.together(targets));
    return first.with(passed == 1 ? gained : gained.withCells(List.of(SpanCells.cell(passed))));
  }

  /** The name of a stage says nothing of which state or timer is meant. */
  private boolean trustsADeduplication() {
    return Stream.ofNullable(spec.contract().graph())
        .flatMap(graph -> graph.tapped().stream())
        .anyMatch(
            stage ->
                stage.kind() == Stage.Kind.DEDUPLICATION
                    && spec.assume().has(Assumption.HARMLESS_EXPIRY, stage.name()));
  }

  private TimersLeft leftBy(End end) {
    Observations seen = history.of(end.source());
    TimersLeft own = seen.sightings().timersLeft();
    return new TimersLeft(
        Math.max(own.longestMillis(), seen.durationLeftMillis()),
        own.repeats(),
        own.rowsAwaitATimeOfDay());
  }

  /**
   * Rows that wait longer than the spec's span may do so by mistake, as with a time in the wrong
   * unit. But some trial of any span could have crossed a time of day.
   */
  private static boolean counts(Target target, boolean daily) {
    return switch (target.subject().kind()) {
      case EXPIRY -> true;
      case OUTPUT -> daily && target.met();
      default -> false;
    };
  }

  /** A power of two, or the last factor if no span that holds the timers can be afforded. */
  private long factorAfter(long last, TimersLeft timers) {
    long spanMillis = spec.workload().spanMillis();
    long mostRepeats = Math.max(REPEATS, REPEATS_PER_EVENT * spec.workload().events());
    long factor = last;
    while ((factor < LEAST_STEP * last
            || factor * spanMillis / TIMERS_IN_A_SPAN < timers.longestMillis())
        && 2 * factor * spanMillis <= WorkloadSpec.MAX_SPAN_IN_AN_INT_MILLIS
        && timers.repeats() <= mostRepeats / (2 * factor / last)) {
      factor *= 2;
    }
    for (long shorter = factor;
        shorter > last && shorter * spanMillis > LEAST_TIMERS_IN_A_SPAN * timers.longestMillis();
        shorter /= 2) {
      if (!makesEventsLate(shorter)) {
        return shorter;
      }
    }
    return factor * spanMillis > timers.longestMillis() ? factor : last;
  }

  /**
   * If an input goes idle between any two events, one task's watermark may overtake another's
   * record. The other contracts follow that, but a comparison takes nothing to be late.
   */
  private boolean makesEventsLate(long factor) {
    return spec.contract().basis() == Contract.Basis.FAULT_FREE
        && Stretching.starvesAnInput(spec, factor);
  }

  private Verdict unlessStarved(Verdict verdict, long factor) {
    return verdict.ending().ranToEnd() && makesEventsLate(factor)
        ? Verdict.inconclusive(verdict.seed(), new Ending(Ending.Kind.UNDECIDED, STARVED))
        : verdict;
  }

  /**
   * Events and checkpoints lie further apart than the spec says. The job is not blamed for a time
   * to live that runs out because of that, nor for the age of the events that a restore replays or
   * that wait at a producer.
   */
  private End over(long factor) {
    Plan longer = Plan.FIRST.overSpanTimes(factor);
    Plan plan = fairToRestores(longer);
    if (needsItsClock(plan)) {
      plan = fairToRestores(longer.with(SHORT_WAITS));
    }
    End control = control(plan);
    // A case cannot make state last, so a failure must show without that too.
    return control.verdict().outcome() == Outcome.FAIL ? overOneSpan.apply(plan) : control;
  }

  private Plan fairToRestores(Plan plan) {
    Verdict verdict = control(plan).verdict();
    Plan close = plan.with(CLOSE_CHECKPOINTS);
    return verdict.outcome() != Outcome.PASS
            && !verdict.faults().isEmpty()
            && control(plan.with(NO_FAULTS)).verdict().outcome() == Outcome.PASS
            && control(close).verdict().outcome() != Outcome.FAIL
        ? close
        : plan;
  }

  /** Some mistakes show only in long batches, so short waits must not excuse just any job. */
  private boolean needsItsClock(Plan plan) {
    Verdict verdict = control(plan).verdict();
    if (verdict.outcome() == Outcome.PASS) {
      return false;
    }
    Verdict other = control(plan.with(CLOCK_SET_BACK)).verdict();
    return !other.findings().equals(verdict.findings())
        || !Objects.equals(other.reason(), verdict.reason());
  }

  private End control(Plan plan) {
    return overOneSpan.apply(plan.with(ASIDE, LASTING_STATE));
  }

  /** The verdict, with the span that it was reached over if that is not the spec's. */
  Verdict marked(End end) {
    Verdict verdict = end.verdict();
    long factor = end.source().spanFactor();
    if (end.source().has(LATE_RESENDS) && !verdict.coverage().isEmpty()) {
      return verdict.withSentence(RESENT).withCells(List.of(SpanCells.LATE_RESENDS));
    }
    if (factor == 1 || (verdict.findings().isEmpty() && !verdict.ending().repeatable())) {
      return verdict;
    }
    WorkloadSpec longer = Stretching.of(spec, factor).workload();
    Verdict told =
        verdict.withSentence(
            "The trial was executed again with workload.span=%s and workload.events=%d, for its timers, windows and bounds to pass with records still to come."
                .formatted(Quantities.spellDuration(longer.spanMillis()), longer.events()));
    List<String> cells =
        end.source().has(SHORT_WAITS)
            ? List.of(SpanCells.cell(factor), SpanCells.SHORT_WAITS)
            : List.of(SpanCells.cell(factor));
    return told.coverage().isEmpty() ? told : told.withCells(cells);
  }
}
