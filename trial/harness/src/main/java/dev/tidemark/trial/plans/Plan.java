package dev.tidemark.trial.plans;

import dev.tidemark.oracle.checks.Hindsight;
import dev.tidemark.oracle.fine.Ties;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.Stretching;
import dev.tidemark.spec.times.FineDigits;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How one execution of a seed differs from what the spec says. Equal plans give equal {@link
 * Observations}.
 *
 * @param spanFactor how many times the spec's span it has
 * @param ownSinks the outputs whose sinks run as they are, though the spec lets a stand-in do
 * @param everyRowOf the outputs whose tables are made to lack no row
 * @param ties if any, it only shows how the job and the contract order them
 * @param endsAtMillis if any, no event comes after it. See {@link EarlyEnds}
 */
public record Plan(
    long spanFactor,
    Set<Twist> twists,
    List<String> ownSinks,
    Set<String> everyRowOf,
    Lessons lessons,
    @Nullable Ties ties,
    @Nullable Long endsAtMillis)
    implements Step {
  public static final Plan FIRST =
      new Plan(1, Set.of(), List.of(), Set.of(), Lessons.NONE, null, null);

  public enum Twist {
    /** It is a control, so what it finds is not yet the trial's. */
    ASIDE,
    NO_FAULTS,
    /** It has the few events and keys of a {@link Rehearsal}, and takes shortcuts. */
    SMALL,
    /** Its longer span is a guess, and has no more events than the spec's. */
    SPARSE,
    /** It has only the events and keys that its question needs: see {@link Sizes}. */
    TRIMMED,
    /** It has the few events and keys of a rehearsal, since more were beyond its budget. */
    FEW_EVENTS,
    /** No aborted record upstream can be read. */
    NO_ABORTS,
    /** Of events that are equal in every field, it has one. */
    DISTINCT_EVENTS,
    /** Times have digits below a millisecond. */
    FINE_DIGITS,
    /** Those digits differ by event. */
    OWN_DIGITS,
    /** Those digits round up. */
    HIGH_DIGITS,
    /** The copies of times are watched. */
    WATCHED_COPIES,
    /** No state runs out by its time to live. */
    LASTING_STATE,
    /** Checkpoints lie as close together as over the spec's span. */
    CLOSE_CHECKPOINTS,
    /** Records wait at their producers only as long as over the spec's span. */
    SHORT_WAITS,
    /** Records are sent again as late as the spec trusts a time to live to be. */
    LATE_RESENDS,
    /** The span is so short that restores fall between records and their resends. */
    DENSE_RESENDS,
    /** No event is old by the clock. */
    CLOCK_SET_BACK,
    /** No source goes idle. */
    AWAKE,
    /** The machine's clocks do not change for summer time. */
    STEADY_CLOCKS,
    /** The job starts as a rescale to one more task would leave it. */
    WIDER
  }

  /**
   * What earlier executions have taught about lineage.
   *
   * @param retraced the operators whose lineage is traced anew
   * @param addedUp the operators whose sums are followed
   */
  public record Lessons(Hindsight hindsight, Set<String> retraced, Set<String> addedUp) {
    public static final Lessons NONE = new Lessons(Hindsight.NONE, Set.of(), Set.of());
  }

  public boolean has(Twist twist) {
    return twists.contains(twist);
  }

  public FineDigits.Kind digits() {
    if (!has(Twist.FINE_DIGITS)) {
      return FineDigits.Kind.NONE;
    }
    if (has(Twist.HIGH_DIGITS)) {
      return FineDigits.Kind.HIGH;
    }
    return has(Twist.OWN_DIGITS) ? FineDigits.Kind.OWN : FineDigits.Kind.SAME;
  }

  public Plan with(Twist... more) {
    Set<Twist> all =
        Stream.concat(twists.stream(), Stream.of(more)).collect(Collectors.toUnmodifiableSet());
    return new Plan(spanFactor, all, ownSinks, everyRowOf, lessons, ties, endsAtMillis);
  }

  /** The same plan, unless the spec is large enough for fewer events to matter. */
  public Plan trimmedFor(Spec own) {
    Plan trimmed = with(Twist.TRIMMED);
    return trimmed.eventsUnder(own) < eventsUnder(own) ? trimmed : this;
  }

  long eventsUnder(Spec own) {
    return appliedTo(own).workload().events();
  }

  Plan overSpanTimes(long factor) {
    return new Plan(factor, twists, ownSinks, everyRowOf, lessons, ties, endsAtMillis);
  }

  public Plan withOwnSinks(List<String> outputs) {
    return new Plan(spanFactor, twists, outputs, everyRowOf, lessons, ties, endsAtMillis);
  }

  public Plan withEveryRowOf(Set<String> outputs) {
    return new Plan(spanFactor, twists, ownSinks, outputs, lessons, ties, endsAtMillis);
  }

  public Plan taught(Lessons taught) {
    return new Plan(spanFactor, twists, ownSinks, everyRowOf, taught, ties, endsAtMillis);
  }

  Plan endingAt(long atMillis) {
    return new Plan(spanFactor, twists, ownSinks, everyRowOf, lessons, ties, atMillis);
  }

  public Plan ordering(Ties some) {
    return new Plan(spanFactor, twists, ownSinks, everyRowOf, lessons, some, endsAtMillis)
        .with(Twist.NO_FAULTS);
  }

  /** The spec with this plan's span, timing and faults. */
  public Spec appliedTo(Spec own) {
    Spec spec = has(Twist.TRIMMED) ? Stretching.trimmed(own, spanFactor) : own;
    spec = has(Twist.SMALL) || has(Twist.FEW_EVENTS) ? Stretching.withFewEvents(spec) : spec;
    if (spanFactor > 1) {
      spec =
          has(Twist.SPARSE)
              ? Stretching.sparsely(spec, spanFactor)
              : Stretching.of(spec, spanFactor);
    }
    spec = has(Twist.LATE_RESENDS) ? Stretching.withLateResends(spec) : spec;
    spec = has(Twist.DENSE_RESENDS) ? Stretching.withDenseResends(spec) : spec;
    spec = has(Twist.SHORT_WAITS) ? Stretching.withShortWaits(spec, spanFactor) : spec;
    spec = has(Twist.CLOCK_SET_BACK) ? Stretching.withClockSetBack(spec) : spec;
    spec = has(Twist.CLOSE_CHECKPOINTS) ? Stretching.withCloseCheckpoints(spec, spanFactor) : spec;
    return has(Twist.NO_FAULTS)
        ? spec.withFaults(spec.faults().only(List.of(), spec.faults().exclude()))
        : spec;
  }
}
