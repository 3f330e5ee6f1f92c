package dev.tidemark.trial.plans;

import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.PipelineSpec;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.Stretching;
import dev.tidemark.trial.plans.Plan.Twist;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.workload.durations.Stated;
import java.time.Duration;
import java.util.List;

/**
 * The spans that a commit's seeds draw from. A timer's length is known only once the job has run,
 * so each commit is rehearsed: one small execution of seed 0, the same on every machine. If that
 * leaves a duration untested, five seeds in eight have a span that holds it.
 *
 * <p>A model may also compare times with a length that nothing shows. So under a model, one seed in
 * seven has a span of months or years, on a guess.
 *
 * @param factor how many times the spec's span holds what the rehearsal left
 * @param timers those of the job's own that it left
 * @param guesses the factors that those seeds take in turn
 * @param mayBufferRows whether seeds should ask {@link Foresight}
 */
public record Rehearsal(long factor, TimersLeft timers, List<Long> guesses, boolean mayBufferRows) {
  public static final Rehearsal NONE = new Rehearsal(1, TimersLeft.NONE, List.of(), false);
  public static final Plan PLAN = Plan.FIRST.with(Twist.SMALL, Twist.ASIDE, Twist.NO_FAULTS);

  private static final long GOLDEN_ANGLE = 0x61C8864680B583EBL;

  /** An arc that any eight seeds in a row meet. */
  private static final double GUESSES_SHARE = 0.146;

  private static final double GUESSES_FROM = 0.6;
  private static final List<Duration> GUESSES = List.of(Duration.ofDays(62), Duration.ofDays(500));

  /** A case, and a fault that is pinned, are made for one span. */
  public static boolean suits(Spec spec) {
    return !spec.workload().cutDown()
        && spec.workload().scene() == null
        && spec.logs() == null
        && spec.faults().pinned().isEmpty()
        && (spec.pipeline().engine() == PipelineSpec.Engine.FLINK || hasAModel(spec));
  }

  private static boolean hasAModel(Spec spec) {
    return !Stated.models(spec.contract()).isEmpty();
  }

  public static Rehearsal of(Spec spec, Observations seen) {
    if (seen.verdict().outcome() != Outcome.PASS
        && seen.verdict().ending() != Ending.Kind.UNDECIDED) {
      return NONE;
    }
    TimersLeft timers = seen.sightings().timersLeft();
    long repeats =
        timers.repeats()
            * spec.workload().keys()
            / Stretching.withFewEvents(spec).workload().keys();
    SpanFactors factors = new SpanFactors(spec);
    // Another seed may begin further from that time of day.
    long millis =
        Math.max(
            seen.leftMillis(), timers.rowsAwaitATimeOfDay() ? Duration.ofDays(1).toMillis() : 0);
    long factor = millis == 0 ? 1 : factors.after(1, millis, repeats);
    // A guess would fire the very timers that a spec has taken out of the world.
    boolean guessing = hasAModel(spec) && !spec.assume().has(Assumption.HARMLESS_EXPIRY);
    return new Rehearsal(
        factor,
        timers,
        GUESSES.stream()
            .map(span -> factors.guessing(span.toMillis(), repeats))
            .filter(guess -> guessing && guess > factor)
            .toList(),
        Foresight.suits(spec, seen));
  }

  /**
   * Where a seed lies on a circle, from 0 to 1. Each is a golden angle on from the last, so any
   * three in a row have both spans, and no other draw by a seed's remainder is tied to one.
   */
  public static double phaseOf(long seed) {
    return ((seed * GOLDEN_ANGLE) >>> 11) * 0x1p-53;
  }

  public static boolean keepsItsSpan(long seed) {
    return phaseOf(seed) < phaseOf(1);
  }

  Plan planOf(long seed) {
    double guess = (phaseOf(seed) - GUESSES_FROM) / GUESSES_SHARE * guesses.size();
    if (guess > 0 && guess < guesses.size()) {
      return Plan.FIRST.overSpanTimes(guesses.get((int) guess)).with(Twist.SPARSE);
    }
    return keepsItsSpan(seed) ? Plan.FIRST : Plan.FIRST.overSpanTimes(factor);
  }

  boolean drawsSpans() {
    return factor > 1 || !guesses.isEmpty();
  }

  /** Whether other seeds will test what an execution over the spec's span has left. */
  boolean foresaw(Spec spec, Observations seen) {
    return factor > 1
        && new SpanFactors(spec).holds(factor, seen.leftMillis())
        && timers.places().containsAll(seen.sightings().timersLeft().places());
  }
}
