package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.FleetSimulation.Model;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No finding is saved, or dropped, on one execution's word. Time is simulated. */
class ConfirmedFindingsTest {
  private static Verdict lost(long seed) {
    return Stubs.fail(seed, FindingKind.LOST);
  }

  private static Verdict lost(long seed, String trace) {
    Verdict usual = lost(seed);
    return new Verdict(
        seed,
        usual.outcome(),
        Stubs.digest(trace, seed),
        usual.outputSha256(),
        usual.checks(),
        usual.findings(),
        null,
        List.of(),
        List.of());
  }

  private FleetSimulation fleet;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    fleet = new FleetSimulation(folder);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({"2,0.01", "2,1", "20,0.5"})
  void aSickWorkerIsOutvotedEvenInARecheck(int sound, double recheck) {
    fleet.add(1, 2, 50).get(0).verdict = ConfirmedFindingsTest::lost;
    fleet.add(sound, 2, 500);

    RunStatus ended = fleet.finish(fleet.state.submit("a", RunOptions.of(200, 0L, recheck)));

    assertThat(ended.outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aLoneWorkersFindingThatDoesNotRecurIsNotSaved() {
    Set<Long> tried = new HashSet<>();
    fleet.add(1, 1, 50).get(0).verdict =
        seed -> seed % 7 == 3 && tried.add(seed) ? lost(seed) : Stubs.pass(seed);

    assertThat(fleet.finish(fleet.submit("a", 30)).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void oneWordAgainstAnotherSavesNeither_andAThirdWorkerDecidesLater() {
    fleet.add(1, 1, 50).get(0).verdict = ConfirmedFindingsTest::lost;
    fleet.add(1, 1, 500);

    RunStatus tied = fleet.finish(fleet.submit("a", 6));
    assertThat(tied.outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(tied.reason()).contains("fails on worker-0", "disagree");

    fleet.add(1, 1, 500);
    assertThat(fleet.finish(fleet.submit("a", 6)).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aWrongJobWaitsAMinuteForAWorkerThatIsAway_andThenFails() {
    fleet.add(1, 1, 50).get(0).verdict = ConfirmedFindingsTest::lost;
    Model away = fleet.add(1, 1, 50).get(0);
    fleet.runFor(5_000);
    away.alive = false;
    RunStatus run = fleet.submit("a", 6);

    fleet.runFor(50_000);
    assertThat(fleet.scheduler.obstacle(fleet.state.queries.run(run.run())).orElse(""))
        .contains("fails on worker worker-0");
    assertThat(fleet.finish(run).failed()).isEqualTo(6);
  }

  @Test
  void aSickWorkersPassWithOtherDigestsRaisesAnAlarmThatStays() {
    fleet.add(1, 1, 50).get(0).verdict = seed -> Stubs.pass(seed, "sick");
    fleet.add(2, 1, 500);

    assertThat(fleet.finish(fleet.state.submit("a", RunOptions.of(6, 0L, 1))).outcome())
        .as("expected to fail: sick-machine-is-believed-alone")
        .isEqualTo(Result.INCONCLUSIVE);
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "20"})
  void failuresThatAllDifferRaiseAnAlarmThoughTheRecheckAgrees(int workers) {
    AtomicInteger executions = new AtomicInteger();
    for (Model worker : fleet.add(workers, 1, 50)) {
      worker.verdict =
          seed ->
              seed == 3
                  ? lost(seed, "try " + Math.min(4, executions.incrementAndGet()))
                  : Stubs.pass(seed);
    }

    RunStatus ended = fleet.finish(fleet.submit("a", 6));

    assertThat(ended.outcome()).isEqualTo(Result.FAIL);
    assertThat(ended.alarmCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "20"})
  void aJobThatFailsOnceAndNeverReplaysFailsWithAnAlarm(int workers) {
    AtomicInteger executions = new AtomicInteger();
    for (Model worker : fleet.add(workers, 1, 50)) {
      worker.verdict =
          seed ->
              seed != 3
                  ? Stubs.pass(seed)
                  : executions.incrementAndGet() == 1
                      ? lost(seed)
                      : Stubs.pass(seed, "try " + executions);
    }

    RunStatus ended = fleet.finish(fleet.submit("a", 6));

    assertThat(ended.state()).isEqualTo(RunStatus.State.COMPLETE);
    assertThat(ended.outcome()).isEqualTo(Result.FAIL);
    assertThat(ended.alarmCount()).isOne();
  }
}
