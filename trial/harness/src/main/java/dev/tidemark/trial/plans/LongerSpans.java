package dev.tidemark.trial.plans;

import static dev.tidemark.trial.plans.Plan.Twist.ASIDE;
import static dev.tidemark.trial.plans.Plan.Twist.CLOCK_SET_BACK;
import static dev.tidemark.trial.plans.Plan.Twist.CLOSE_CHECKPOINTS;
import static dev.tidemark.trial.plans.Plan.Twist.DENSE_RESENDS;
import static dev.tidemark.trial.plans.Plan.Twist.FEW_EVENTS;
import static dev.tidemark.trial.plans.Plan.Twist.LASTING_STATE;
import static dev.tidemark.trial.plans.Plan.Twist.LATE_RESENDS;
import static dev.tidemark.trial.plans.Plan.Twist.NO_FAULTS;
import static dev.tidemark.trial.plans.Plan.Twist.SHORT_WAITS;
import static dev.tidemark.trial.plans.Plan.Twist.SPARSE;
import static dev.tidemark.trial.plans.Plan.Twist.TRIMMED;

import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Assumption;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.Stretching;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.spec.stages.Stage;
import dev.tidemark.spec.text.Quantities;
import dev.tidemark.trial.plans.Observations.Hindrance;
import dev.tidemark.trial.plans.Step.End;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.SpanCells;
import dev.tidemark.verdict.Subject;
import dev.tidemark.verdict.Target;
import dev.tidemark.verdict.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Picks a trial's span. A timer that fires only as the input ends leaves a state that no record
 * meets, so some seeds draw a span that holds it: see {@link Rehearsal}.
 *
 * <p>A trial that passes and leaves a duration that no seed draws for is executed again, over a
 * longer span. If that execution does not pass, it takes the first's place. Otherwise the first
 * stands, and gains what the other has put to the test. {@link Sizes} gives each its events.
 *
 * @param overOneSpan the rest of a {@code Decision}
 */
public record LongerSpans(
    Spec spec, Rehearsal rehearsal, History history, Function<Plan, End> overOneSpan) {
  private static final int MOST_SPANS = 3;
  private static final int SEEDS_PER_QUIET_KEYS = 4;

  /** A time to live is tried as a timer of so many spans would be, for even busy keys to pause. */
  private static final int QUIET_SPANS = 20;

  private static final String EXPIRED = "It passes if no state runs out by its time to live.";

  private static final String NO_OWN_SPAN =
      "every trial drew a longer one, for a timer or a model. Run more trials";

  private static final Map<Plan.Twist, String> CELLS =
      Map.of(
          SPARSE,
          SpanCells.SPARSE,
          TRIMMED,
          SpanCells.TRIMMED,
          FEW_EVENTS,
          SpanCells.FEW_EVENTS,
          SHORT_WAITS,
          SpanCells.SHORT_WAITS,
          LATE_RESENDS,
          SpanCells.LATE_RESENDS,
          DENSE_RESENDS,
          SpanCells.DENSE_RESENDS);

  private static final String STARVED =
      "the rows differ over a span that holds the job's timers and the contract's durations, but its events were so few that an input went idle between them, which can make some late. Raise workload.events until there are three in each idleness timeout, shorten the timers for the test, or name their operator under assume.harmless-expiry";

  private static final String RESENT =
      "The trial was executed again with records that are sent again later, but sooner than assume.harmless-expiry trusts the job to forget them. Check whether a time to live or a timer was shortened by mistake. Only if the shorter time is meant, name it there, as in [seen after 30m].";

  /**
   * A drawn span may find a failure, but its size never costs a job its verdict. Unless it has
   * passed with all of the spec's events, the seed also runs over the spec's own span.
   */
  public End judge(long seed) {
    Plan plan = rehearsal.planOf(seed);
    // The seed's own execution comes before a smaller guess, since a recording sees the first.
    if (!hasAllEvents(plan) && over(Plan.FIRST).verdict().outcome() == Outcome.FAIL) {
      return over(Plan.FIRST);
    }
    End drawn = sizes().fitting(plan).orElse(null);
    if (drawn != null
        && (drawn.verdict().outcome() != Outcome.PASS || hasAllEvents(drawn.source()))) {
      return judge(seed, drawn);
    }
    End own = judge(seed, over(Plan.FIRST));
    if (drawn == null || own.verdict().outcome() != Outcome.PASS) {
      return own;
    }
    Plan source = drawn.source();
    Stream<Target> gained =
        drawn.verdict().targets().stream()
            .filter(target -> counts(target, source, own.source(), false));
    return own.with(
        own.verdict()
            .withTargets(
                Target.together(Stream.concat(own.verdict().targets().stream(), gained).toList())));
  }

  private boolean hasAllEvents(Plan plan) {
    return plan.eventsUnder(spec) >= spec.workload().events();
  }

  private End judge(long seed, End first) {
    if (first.verdict().outcome() != Outcome.PASS
        || spec.workload().cutDown()
        || !spec.choosesItsSpan()) {
      return first;
    }
    List<End> passed = new ArrayList<>(List.of(first));
    Optional<End> resent =
        Optional.ofNullable(resending(history.of(first.source()).sightings().tooShortMillis()))
            .flatMap(sizes()::added);
    if (resent.isPresent() && resent.get().verdict().outcome() != Outcome.PASS) {
      return resent.get();
    }
    resent.ifPresent(passed::add);
    if (seed % 2 != 0 && !Stretching.withDenseResends(spec).equals(spec)) {
      End dense = over(Plan.FIRST.with(DENSE_RESENDS).trimmedFor(spec));
      if (dense.verdict().outcome() == Outcome.FAIL) {
        return dense;
      }
    }
    long factor = first.source().spanFactor();
    for (End longer : stretches(first)) {
      if (longer.verdict().outcome() != Outcome.PASS) {
        return longer;
      }
      passed.add(longer);
      factor = longer.source().spanFactor();
    }
    if (letsStateRunOut(seed, passed)) {
      Plan quiet = quietKeys(history.of(first.source()));
      End aged = overOneSpan.apply(quiet);
      Outcome outcome = unlessStarved(aged.verdict(), quiet.spanFactor()).outcome();
      if (outcome == Outcome.PASS) {
        passed.add(aged);
      } else if (outcome == Outcome.FAIL && control(quiet).verdict().outcome() == Outcome.PASS) {
        return aged.with(aged.verdict().withSentence(EXPIRED));
      }
    }
    Optional<End> paused = withQuietKeys(seed, passed);
    if (paused.isPresent() && paused.get().verdict().outcome() == Outcome.FAIL) {
      return paused.get();
    }
    paused.ifPresent(passed::add);
    Verdict gained = first.verdict().withTargets(targetsOf(passed));
    return first.with(factor == 1 ? gained : gained.withCells(List.of(SpanCells.cell(factor))));
  }

  /** The executions over ever longer spans, of which only the last may not have passed. */
  private List<End> stretches(End first) {
    List<End> ends = new ArrayList<>();
    boolean isDrawn = first.source().spanFactor() > 1;
    if (!isDrawn && rehearsal.foresaw(spec, history.of(first.source()))) {
      return ends;
    }
    Optional<End> next = stretched(first);
    while (next.isPresent()) {
      ends.add(next.get());
      next =
          ends.size() < MOST_SPANS - (isDrawn ? 1 : 0) ? stretched(next.get()) : Optional.empty();
    }
    return ends;
  }

  /**
   * Empty unless a longer span could test what this execution has left. A partition comes and goes
   * at shares of the span, so a watermark that has stood still would do so over any.
   */
  private Optional<End> stretched(End last) {
    Plan plan = last.source();
    Observations seen = history.of(plan);
    long factor = plan.spanFactor();
    boolean stalled =
        seen.hindrance() == Hindrance.STANDSTILL && factors().holds(factor, seen.leftMillis());
    if (last.verdict().outcome() != Outcome.PASS
        || plan.has(SPARSE)
        || seen.leftMillis() == 0
        || stalled) {
      return Optional.empty();
    }
    // Factors reckon with the repeats of all of the spec's events.
    double share = Math.min(1, (double) plan.eventsUnder(spec) / spec.workload().events());
    long repeats = (long) (seen.sightings().timersLeft().repeats() / share);
    long next = factors().after(factor, seen.leftMillis(), repeats);
    return next == factor ? Optional.empty() : sizes().added(Plan.FIRST.overSpanTimes(next));
  }

  /** Empty unless the seed is one in four, and none of its executions has had keys quiet enough. */
  private Optional<End> withQuietKeys(long seed, List<End> passed) {
    List<TimersLeft> left =
        passed.stream().map(end -> history.of(end.source()).sightings().timersLeft()).toList();
    boolean owed = left.stream().allMatch(each -> each.quietMillis() > 0) || missesAnExpiry(passed);
    return left.stream()
        .filter(each -> Math.floorMod(seed, SEEDS_PER_QUIET_KEYS) == 0 && owed)
        .filter(each -> each.quietMillis() > 0)
        .findFirst()
        .flatMap(new QuietKeys(spec, overOneSpan)::test);
  }

  private boolean missesAnExpiry(List<End> passed) {
    return targetsOf(passed).stream()
        .anyMatch(target -> !target.met() && target.subject().kind() == Subject.Kind.EXPIRY);
  }

  /**
   * Over every other longer span, state lasts. So one seed in four that has missed an expiry tries
   * it, unless that would also end a time to live which the spec trusts.
   */
  private boolean letsStateRunOut(long seed, List<End> passed) {
    return Math.floorMod(seed, SEEDS_PER_QUIET_KEYS) == 0
        && history.of(passed.get(0).source()).sightings().anyTimeToLive()
        && !spec.assume().has(Assumption.HARMLESS_EXPIRY)
        && !spec.assume().has(Assumption.SETTINGS, "table.exec.state.ttl")
        && missesAnExpiry(passed);
  }

  /** Keys are quiet for longer, and nothing else keeps a record from its state. */
  private Plan quietKeys(Observations seen) {
    long factor =
        factors()
            .after(
                1,
                QUIET_SPANS * spec.workload().spanMillis(),
                seen.sightings().timersLeft().repeats());
    return Plan.FIRST.overSpanTimes(factor).with(SHORT_WAITS, NO_FAULTS).trimmedFor(spec);
  }

  private Sizes sizes() {
    return new Sizes(spec, history, this::over);
  }

  private SpanFactors factors() {
    return new SpanFactors(spec);
  }

  /** The plan that tests a time which is shorter than the spec trusts, or null if none would. */
  private @Nullable Plan resending(long millis) {
    long factor = factors().holds(1, millis) ? 1 : factors().after(1, millis, 0);
    boolean resends =
        (millis > 0 || trustsADeduplication()) && !Stretching.withLateResends(spec).equals(spec);
    return resends || factor > 1 ? Plan.FIRST.overSpanTimes(factor).with(LATE_RESENDS) : null;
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

  private List<Target> targetsOf(List<End> passed) {
    Plan first = passed.get(0).source();
    boolean daily =
        rehearsal.timers().rowsAwaitATimeOfDay()
            || history.of(first).sightings().timersLeft().rowsAwaitATimeOfDay();
    List<Target> targets = new ArrayList<>();
    for (End end : passed) {
      end.verdict().targets().stream()
          .filter(target -> counts(target, end.source(), first, daily))
          .forEach(targets::add);
    }
    if (rehearsal.drawsSpans()) {
      targets.add(GapKind.OWN_SPAN.target("workload.span", NO_OWN_SPAN, first.spanFactor() == 1));
    }
    return Target.together(targets);
  }

  /**
   * Rows that wait longer than the spec's span may do so by mistake, as with a time in the wrong
   * unit. But some trial of any span could have crossed a time of day. A guess owes nothing.
   */
  private static boolean counts(Target target, Plan source, Plan first, boolean daily) {
    if (source.has(SPARSE) && !target.met()) {
      return false;
    }
    return switch (target.subject().kind()) {
      case EXPIRY -> true;
      case OUTPUT -> source.spanFactor() == 1 || (daily && target.met());
      default -> source.equals(first);
    };
  }

  private Verdict unlessStarved(Verdict verdict, long factor) {
    return verdict.outcome() != Outcome.PASS
            && verdict.ending().ranToEnd()
            && factors().makesEventsLate(factor)
        ? Verdict.inconclusive(verdict.seed(), new Ending(Ending.Kind.UNDECIDED, STARVED))
        : verdict;
  }

  /**
   * Events and checkpoints lie further apart than the spec says. The job is not blamed for a time
   * to live that runs out because of that, nor for the age of the events that a restore replays or
   * that wait at a producer.
   */
  private End over(Plan longer) {
    if (longer.spanFactor() == 1) {
      return overOneSpan.apply(longer);
    }
    if (sizes().ranOut(control(longer))) {
      return control(longer);
    }
    Plan plan = fairToRestores(longer);
    if (needsItsClock(plan)) {
      plan = fairToRestores(longer.with(SHORT_WAITS));
    }
    End control = control(plan);
    // A case cannot make state last, so a failure must show without that too.
    boolean again =
        control.verdict().outcome() == Outcome.FAIL
            && history.of(control.source()).sightings().anyTimeToLive();
    End end = again ? overOneSpan.apply(plan) : control;
    return end.with(unlessStarved(end.verdict(), longer.spanFactor()));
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
  public Verdict marked(End end) {
    Verdict verdict = end.verdict();
    Plan plan = end.source();
    if (verdict.outcome() == Outcome.PASS
        || (verdict.findings().isEmpty() && !verdict.ending().repeatable())) {
      return verdict;
    }
    List<String> cells = new ArrayList<>();
    if (plan.spanFactor() > 1) {
      WorkloadSpec longer = plan.appliedTo(spec).workload();
      verdict =
          verdict.withSentence(
              "The trial ran with workload.span=%s and workload.events=%d, for its timers, windows and bounds to pass with records still to come."
                  .formatted(Quantities.spellDuration(longer.spanMillis()), longer.events()));
      cells.add(SpanCells.cell(plan.spanFactor()));
    }
    if (!hasAllEvents(plan)) {
      WorkloadSpec fewer = plan.appliedTo(spec).workload();
      verdict =
          verdict.withSentence(
              "This showed in a smaller execution, of %d events over %d keys."
                  .formatted(fewer.events(), fewer.keys()));
    }
    if (plan.has(DENSE_RESENDS)) {
      verdict =
          verdict.withSentence(
              "The trial ran with workload.span=%s, for restores to fall between records and their resends."
                  .formatted(
                      Quantities.spellDuration(plan.appliedTo(spec).workload().spanMillis())));
    }
    plan.twists().stream().filter(CELLS::containsKey).map(CELLS::get).forEach(cells::add);
    verdict = plan.has(LATE_RESENDS) ? verdict.withSentence(RESENT) : verdict;
    return verdict.coverage().isEmpty() || cells.isEmpty() ? verdict : verdict.withCells(cells);
  }
}
