package dev.tidemark.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Rehearsal;
import dev.tidemark.trial.plans.TrustedSinks;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.SpanCells;
import dev.tidemark.verdict.Target;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * A job with a timer of many days, under a comparison. The right one's rows differ if its input has
 * fewer than three events in each idleness timeout, which is a minute.
 */
class LongerSpansTest {
  private static final Spec SPEC =
      SpecFile.parse(
          """
          pipeline: {name: dedupe, jars: none.jar, entry-point: none.None}
          workload: {events: 5000}
          contract:
            compare: fault-free
            inputs:
              payments: {key: card, time: time, watermarks: {disorder: 5s, idleness: 1m}}
            outputs: {sums: {}}
          """,
          Path.of("."),
          List.of());

  @Test
  void aShorterSpanIsTakenIfItHoldsTheTimerAndKeepsTheInputAwake() {
    Verdict verdict = withATimerOf(Duration.ofDays(30));

    assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
    assertThat(SpanCells.factorIn(verdict.coverage())).isEqualTo(512);
  }

  @Test
  void ifThereIsNoneTheJobIsNotBlamed() {
    Verdict verdict = withATimerOf(Duration.ofDays(90));

    assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.reason()).contains("went idle", "Raise workload.events", "workload.span=");
  }

  @Test
  void shortWaitsDoNotExcuseAFailureThatIsTheSameByAnotherClock() {
    Predicate<Plan> wrongInLongBatches =
        plan -> plan.spanFactor() > 1 && !plan.has(Plan.Twist.SHORT_WAITS);

    assertThat(withATimerOf(Duration.ofDays(1), wrongInLongBatches).outcome())
        .isEqualTo(Outcome.FAIL);
  }

  @Property(seed = "1", tries = 200)
  void anyThreeSeedsHaveBothSpans_andNoneIsExecutedTwice(
      @ForAll long seed, @ForAll @IntRange(min = 2, max = 200) int hours) {
    ScriptedJob job = job(Duration.ofHours(hours), "here", plan -> false);
    Rehearsal rehearsal = Rehearsal.of(SPEC, job.of(Rehearsal.PLAN, Recording.NOTHING));

    List<Verdict> three =
        LongStream.range(0, 3).mapToObj(next -> run(job, rehearsal, seed + next)).toList();

    assertThat(job.executed).hasSize(4).anyMatch(plan -> plan.spanFactor() > 1);
    assertThat(three).flatMap(Verdict::targets).map(Target::met).contains(true, false);
  }

  @Test
  void aTimerThatTheRehearsalDidNotSetIsTestedByTheSeedThatDoes() {
    Duration day = Duration.ofDays(1);
    Rehearsal rehearsal =
        Rehearsal.of(SPEC, job(day, "here", plan -> false).of(Rehearsal.PLAN, Recording.NOTHING));
    Predicate<Plan> onceItFires = plan -> plan.spanFactor() > 1;

    assertThat(run(job(day, "elsewhere", onceItFires), rehearsal, 0).outcome())
        .isEqualTo(Outcome.FAIL);
    assertThat(run(job(day.multipliedBy(9), "here", onceItFires), rehearsal, 0).outcome())
        .isEqualTo(Outcome.FAIL);
  }

  @Test
  void aGuessOfALargeSpecIsSmall_andTheSeedStillHasAllOfItsOwn() {
    assertThat(eventsOfAGuessingSeed(2_000_000, Long.MAX_VALUE))
        .containsExactly(2_000_000L, 50_000L);
    assertThat(eventsOfAGuessingSeed(200_000, Long.MAX_VALUE)).containsExactly(200_000L);
  }

  @Test
  void aGuessThatIsBeyondItsBudgetIsRepeatedWithFewEvents_andNeverCostsTheVerdict() {
    assertThat(eventsOfAGuessingSeed(50_000, 2_000)).containsExactly(50_000L, 2_000L, 50_000L);
    assertThat(eventsOfAGuessingSeed(50_000, 0)).containsExactly(50_000L, 2_000L, 50_000L);
  }

  @Test
  void aSmallerGuessStillFindsAFailure_andSaysHowLargeItWas() {
    ScriptedJob job = guessedJob(SPEC, 2_000, FindingKind.LOST);

    Verdict verdict = runGuessing(SPEC, job);

    assertThat(verdict.outcome()).isEqualTo(Outcome.FAIL);
    assertThat(verdict.coverage()).contains(SpanCells.SPARSE, SpanCells.FEW_EVENTS);
  }

  /** Of each execution of a right job, whose guesses can afford so many events. */
  private static List<Long> eventsOfAGuessingSeed(long events, long affordable) {
    Spec spec = SPEC.withWorkload(SPEC.workload().resized(events, 100));
    ScriptedJob job = guessedJob(spec, affordable, null);

    assertThat(runGuessing(spec, job).outcome()).isEqualTo(Outcome.PASS);
    return job.executed.stream().map(plan -> plan.appliedTo(spec).workload().events()).toList();
  }

  private static ScriptedJob guessedJob(Spec spec, long affordable, @Nullable FindingKind found) {
    return new ScriptedJob(
        plan -> {
          boolean guess = plan.has(Plan.Twist.SPARSE);
          return ScriptedJob.seen(
              guess && plan.appliedTo(spec).workload().events() > affordable
                  ? ScriptedJob.verdict(null, Ending.Kind.OUT_OF_BUDGET)
                  : ScriptedJob.verdict(guess ? found : null, Ending.Kind.FINISHED),
              TimersLeft.NONE);
        });
  }

  private static Verdict runGuessing(Spec spec, ScriptedJob job) {
    Rehearsal guessing = new Rehearsal(1, TimersLeft.NONE, List.of(2L), false);
    Decision.Terms terms =
        new Decision.Terms(spec, 15, guessing, new TrustedSinks(List.of()), false, plan -> false);
    return new Trial(terms, job).run(Recording.NOTHING).verdict();
  }

  private static Verdict withATimerOf(Duration timer) {
    return withATimerOf(
        timer,
        plan -> {
          WorkloadSpec used = plan.appliedTo(SPEC).workload();
          return used.spanMillis() / used.events() > 20_000;
        });
  }

  private static Verdict withATimerOf(Duration timer, Predicate<Plan> fails) {
    return run(job(timer, "here", fails), Rehearsal.NONE, 0);
  }

  private static Verdict run(ScriptedJob job, Rehearsal rehearsal, long seed) {
    Decision.Terms terms =
        new Decision.Terms(
            SPEC, seed, rehearsal, new TrustedSinks(List.of()), false, plan -> false);
    return new Trial(terms, job).run(Recording.NOTHING).verdict();
  }

  private static ScriptedJob job(Duration timer, String place, Predicate<Plan> fails) {
    return new ScriptedJob(
        plan ->
            ScriptedJob.seen(
                ScriptedJob.verdict(
                    fails.test(plan) ? FindingKind.LOST : null, Ending.Kind.FINISHED),
                plan.appliedTo(SPEC).workload().spanMillis() <= timer.toMillis()
                    ? new TimersLeft(timer.toMillis(), Set.of(place), 0, false, 0)
                    : TimersLeft.NONE));
  }
}
