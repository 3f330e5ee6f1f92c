package dev.tidemark.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.spi.TimersLeft;
import dev.tidemark.spec.Spec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.spec.WorkloadSpec;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.SpanCells;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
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

  private static Verdict withATimerOf(Duration timer) {
    return withATimerOf(
        timer,
        plan -> {
          WorkloadSpec used = plan.appliedTo(SPEC).workload();
          return used.spanMillis() / used.events() > 20_000;
        });
  }

  private static Verdict withATimerOf(Duration timer, Predicate<Plan> fails) {
    ScriptedJob job =
        new ScriptedJob(
            plan ->
                ScriptedJob.seen(
                    ScriptedJob.verdict(
                        fails.test(plan) ? FindingKind.LOST : null, Ending.Kind.FINISHED),
                    plan.appliedTo(SPEC).workload().spanMillis() <= timer.toMillis()
                        ? new TimersLeft(timer.toMillis(), 0, false)
                        : TimersLeft.NONE));
    return Trial.run(ScriptedJob.termsOf(SPEC, 0), job, Recording.NOTHING).verdict();
  }
}
