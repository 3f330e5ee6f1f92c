package dev.tidemark.trial;

import static dev.tidemark.verdict.Ending.Kind.FINISHED;
import static dev.tidemark.verdict.Ending.Kind.OUT_OF_BUDGET;
import static dev.tidemark.verdict.Ending.Kind.UNDECIDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.Stretching;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.trial.plans.Observations;
import dev.tidemark.trial.plans.Observations.Hindrance;
import dev.tidemark.trial.plans.Plan;
import dev.tidemark.trial.plans.Rehearsal;
import dev.tidemark.trial.plans.TrustedSinks;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.SpanCells;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

/** Which executions a seed of a large spec has beside its own, and with how many events. */
class SizesTest {
  private static final long ALL = 2_000_000;
  private static final long TRIMMED = 200_000;
  private static final long FEW = 2_000;
  private static final long OWN_SPAN_SEED = 0;
  private static final long LONG_SPAN_SEED = 1;
  private static final long GUESSING_SEED = 15;

  private static final Spec SPEC =
      SpecFile.parse(
          """
          pipeline: {name: totals, jars: none.jar, entry-point: none.None}
          workload: {events: 2_000_000, keys: 50_000}
          contract:
            model: {class: none.Model}
            inputs:
              payments: {key: card, time: time, watermarks: {disorder: 5s, idleness: 1m}}
            outputs: {totals: {guarantee: upsert, key: [card]}}
          """,
          Path.of("."),
          List.of());

  private static final TimersLeft A_MINUTE = new TimersLeft(60_000, Set.of("here"), 0, false, 0);
  private static final Verdict PASS = ScriptedJob.verdict(null, FINISHED);
  private static final Verdict LOST = ScriptedJob.verdict(FindingKind.LOST, FINISHED);
  private static final Observations PLAIN = ScriptedJob.seen(PASS, TimersLeft.NONE);
  private static final Observations LEAVES_A_TIMER = ScriptedJob.seen(PASS, A_MINUTE);

  private ScriptedJob job = new ScriptedJob(plan -> PLAIN);

  @Test
  void aTimerThatWaitsForAQuietKeyIsTriedOverThreeSpans_withATenthOfTheEventsAndKeys() {
    run(plan -> LEAVES_A_TIMER);

    assertThat(job.executed).map(Plan::spanFactor).containsExactly(1L, 8L, 64L, 512L);
    assertThat(events()).containsExactly(ALL, TRIMMED, TRIMMED, TRIMMED);
    assertThat(job.executed.get(1).appliedTo(SPEC).workload().keys()).isEqualTo(5_000);
  }

  @Test
  void aSeedWhoseWatermarkStoodStillIsStretchedOnlyUntilItsSpanHoldsTheTimer() {
    run(plan -> hindered(FINISHED, Hindrance.STANDSTILL, A_MINUTE));
    assertThat(job.executed).containsExactly(Plan.FIRST);

    TimersLeft aDay = new TimersLeft(Duration.ofDays(1).toMillis(), Set.of("here"), 0, false, 0);
    run(plan -> hindered(FINISHED, Hindrance.STANDSTILL, aDay));
    assertThat(job.executed).map(Plan::spanFactor).containsExactly(1L, 64L);
  }

  @Property(seed = "1", tries = 200)
  void fewerEventsStarveNoInputThatAllWouldKeepAwake(
      @ForAll @IntRange(min = 1, max = 14) int bits) {
    long factor = 1L << bits;
    Spec trimmed = Stretching.of(Stretching.trimmed(SPEC, factor), factor);

    assertThat(Stretching.starvesAnInput(SPEC, trimmed))
        .isEqualTo(Stretching.starvesAnInput(SPEC, Stretching.of(SPEC, factor)));
  }

  @Test
  void aFailureWithFewerEventsIsTheTrials_andSaysItsSize() {
    Verdict verdict = run(plan -> plan.spanFactor() == 1 ? LEAVES_A_TIMER : PLAIN.with(LOST));

    assertThat(verdict.coverage()).contains(SpanCells.TRIMMED, SpanCells.cell(8));
    assertThat(verdict.findings().get(0).message()).contains("200000 events over 5000 keys");
    assertThat(events()).containsOnlyOnce(ALL);
  }

  @Test
  void whereFewerEventsLeaveADoubtAllDecide() {
    Observations undecided = hindered(UNDECIDED, Hindrance.NONE, TimersLeft.NONE);

    Verdict verdict =
        run(plan -> plan.spanFactor() == 1 ? LEAVES_A_TIMER : size(plan) < ALL ? undecided : PLAIN);

    assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
    assertThat(events()).endsWith(TRIMMED, ALL);
  }

  @Test
  void anAddedSpanThatIsTooLargeGivesWayToSmallerOnes_andNeverCostsTheVerdict() {
    Verdict verdict = run(plan -> plan.spanFactor() == 1 ? LEAVES_A_TIMER : tooLarge());

    assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
    assertThat(events()).containsExactly(ALL, TRIMMED, FEW);
  }

  @Test
  void soDoesADrawnSpan_andTheSeedThenHasAllOfItsEventsOverItsOwn() {
    Rehearsal drawing = new Rehearsal(8, TimersLeft.NONE, List.of(), false);

    Verdict verdict =
        run(
            drawing,
            LONG_SPAN_SEED,
            plan -> plan.spanFactor() > 1 && size(plan) == ALL ? tooLarge() : PLAIN);

    assertThat(verdict.outcome()).isEqualTo(Outcome.PASS);
    assertThat(events()).containsExactly(ALL, TRIMMED, ALL);
    assertThat(job.executed).endsWith(Plan.FIRST);
  }

  @Test
  void aJobThatHangsOverALongerSpanIsNotTakenToBeLarge() {
    for (Hindrance hindrance : List.of(Hindrance.LOOP, Hindrance.NONE)) {
      Observations hangs = hindered(OUT_OF_BUDGET, hindrance, TimersLeft.NONE);

      assertThat(run(plan -> plan.spanFactor() == 1 ? LEAVES_A_TIMER : hangs).ending())
          .isEqualTo(OUT_OF_BUDGET);
    }
  }

  @Test
  void aLoopThatOnlyAGuessShowsIsNoPass() {
    Observations loops = hindered(OUT_OF_BUDGET, Hindrance.LOOP, TimersLeft.NONE);

    Verdict verdict = run(guessing(), GUESSING_SEED, plan -> plan.spanFactor() > 1 ? loops : PLAIN);

    assertThat(verdict.outcome()).isEqualTo(Outcome.INCONCLUSIVE);
    assertThat(verdict.reason()).contains("workload.span=");
  }

  @Test
  void aRecordingOfAGuessingSeedCostsNoExecution() {
    new Trial(terms(guessing(), GUESSING_SEED), job).run(new Recording() {});

    assertThat(events()).containsOnlyOnce(ALL);
    assertThat(job.shown).containsExactly(Plan.FIRST);
  }

  @Test
  void anInputEndsEarlyAtARestoreOfTheSameSeedWithFewerEvents() {
    Verdict verdict = run(plan -> losingAtARestore(plan, PASS));

    assertThat(verdict.findings().get(0).message()).contains("input ended at 0:00:02.000");
    assertThat(verdict.coverage()).contains(SpanCells.TRIMMED);
    assertThat(events()).containsOnlyOnce(ALL);
  }

  @Test
  void butAWriteThatTheSeedLeftOpenIsLookedForAmongAllOfItsEvents() {
    Verdict leftOpen = ScriptedJob.verdict(null, Ending.Kind.UNRESOLVED);

    assertThat(run(plan -> losingAtARestore(plan, leftOpen)).outcome()).isEqualTo(Outcome.FAIL);
    assertThat(events()).containsOnly(ALL);
  }

  /** When it restores depends on its size. */
  private static Observations losingAtARestore(Plan plan, Verdict whole) {
    long checkpointMillis = size(plan) / 100;
    boolean shows =
        Long.valueOf(checkpointMillis).equals(plan.endsAtMillis())
            && !plan.has(Plan.Twist.NO_FAULTS);
    Verdict endingEarly = shows ? LOST : PASS;
    return ScriptedJob.seen(
        plan.endsAtMillis() == null ? whole : endingEarly,
        TimersLeft.NONE,
        Hindrance.NONE,
        List.of(
            new Happening(checkpointMillis, "job", Happening.Kind.TRIGGER, 3, ""),
            new Happening(90_000, "job", Happening.Kind.RESTORE, 3, "")));
  }

  private static Rehearsal guessing() {
    return new Rehearsal(1, TimersLeft.NONE, List.of(1_024L), false);
  }

  private static Observations tooLarge() {
    return hindered(OUT_OF_BUDGET, Hindrance.TOO_LARGE, TimersLeft.NONE);
  }

  private static Observations hindered(Ending.Kind ending, Hindrance hindrance, TimersLeft left) {
    return ScriptedJob.seen(ScriptedJob.verdict(null, ending), left, hindrance, List.of());
  }

  private Verdict run(Function<Plan, Observations> script) {
    return run(Rehearsal.NONE, OWN_SPAN_SEED, script);
  }

  private Verdict run(Rehearsal rehearsal, long seed, Function<Plan, Observations> script) {
    job = new ScriptedJob(script);
    return new Trial(terms(rehearsal, seed), job).run(Recording.NOTHING).verdict();
  }

  private static Decision.Terms terms(Rehearsal rehearsal, long seed) {
    return new Decision.Terms(
        SPEC, seed, rehearsal, new TrustedSinks(List.of()), false, plan -> false);
  }

  private List<Long> events() {
    return job.executed.stream().map(SizesTest::size).toList();
  }

  private static long size(Plan plan) {
    WorkloadSpec used = plan.appliedTo(SPEC).workload();
    return used.events();
  }
}
