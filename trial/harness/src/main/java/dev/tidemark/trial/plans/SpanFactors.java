package dev.tidemark.trial.plans;

import dev.tidemark.spec.Spec;
import dev.tidemark.spec.Stretching;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.spec.contract.Contract;

/** By what power of two a spec's span must grow to hold a duration. */
record SpanFactors(Spec spec) {
  /** A timer that waits for a quiet key needs sparser events, however short it is. */
  private static final int LEAST_STEP = 8;

  /** So that timers which are set all through the first third fire with a third still to come. */
  private static final int TIMERS_IN_A_SPAN = 3;

  /** If a span of three would make events late. */
  private static final double LEAST_TIMERS_IN_A_SPAN = 1.25;

  /** How many timers may set another in one execution: so many, or so many for each event. */
  private static final long REPEATS = 2_000_000;

  private static final long REPEATS_PER_EVENT = 25;

  /**
   * The last factor again if no span that holds the duration can be afforded.
   *
   * @param repeats how many timers set another over the last span
   */
  long after(long last, long millis, long repeats) {
    long spanMillis = spec.workload().spanMillis();
    long factor =
        doubled(
            last,
            Math.max(LEAST_STEP * last * (double) spanMillis, TIMERS_IN_A_SPAN * (double) millis),
            repeats,
            Math.max(REPEATS, REPEATS_PER_EVENT * spec.workload().events()));
    for (long shorter = factor; shorter > last && holds(shorter, millis); shorter /= 2) {
      if (!makesEventsLate(shorter)) {
        return shorter;
      }
    }
    return factor * spanMillis > millis ? factor : last;
  }

  /** For a span that nothing asks for, and that may cost no more than a timer for each event. */
  long guessing(long spanMillis, long repeats) {
    return doubled(
        1,
        (double) spanMillis,
        repeats,
        Math.min(Stretching.MOST_EVENTS, spec.workload().events()));
  }

  /**
   * For an execution with few events and keys.
   *
   * @param repeats those of the spec's own events and keys
   */
  long withFewEvents(double spanMillis, long repeats) {
    WorkloadSpec all = spec.workload();
    WorkloadSpec few = Stretching.withFewEvents(spec).workload();
    double share = Math.max((double) few.events() / all.events(), (double) few.keys() / all.keys());
    return doubled(1, spanMillis, (long) (repeats * share), REPEATS / 2);
  }

  private long doubled(long last, double wantedMillis, long repeats, long mostRepeats) {
    long spanMillis = spec.workload().spanMillis();
    long factor = last;
    while (factor * spanMillis < wantedMillis
        && 2 * factor * spanMillis <= WorkloadSpec.MAX_SPAN_IN_AN_INT_MILLIS
        && repeats <= mostRepeats / (2 * factor / last)) {
      factor *= 2;
    }
    return factor;
  }

  boolean holds(long factor, long millis) {
    return factor * spec.workload().spanMillis() > LEAST_TIMERS_IN_A_SPAN * millis;
  }

  /**
   * If an input goes idle between any two events, one task's watermark may overtake another's
   * record. The other contracts follow that, but a comparison takes nothing to be late.
   */
  boolean makesEventsLate(long factor) {
    return spec.contract().basis() == Contract.Basis.FAULT_FREE
        && Stretching.starvesAnInput(spec, Stretching.of(spec, factor));
  }
}
