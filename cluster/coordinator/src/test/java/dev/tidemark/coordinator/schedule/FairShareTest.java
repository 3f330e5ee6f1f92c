package dev.tidemark.coordinator.schedule;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Standing;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.verdict.FindingKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How teams share the fleet, and what a run is told of it. All times here are simulated. */
class FairShareTest {
  @TempDir Path folder;
  private final Map<String, Long> trialMillis = new HashMap<>();
  private FleetSimulation fleet;

  @BeforeEach
  void open() throws IOException {
    fleet = new FleetSimulation(folder);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  private void add(int workers, int slots) {
    fleet.add(workers, slots, 1_000).forEach(worker -> worker.millisByCommit = trialMillis);
  }

  private void weigh(String team, int weight) {
    fleet.state.apply(new Command.SetTeam(new Team.Request(team, weight, List.of())));
  }

  private RunStatus submit(String team, int trials, long millis) {
    return submit(team, RunOptions.of(trials, 0L, 0.01), millis);
  }

  private RunStatus submit(String team, RunOptions options, long millis) {
    RunStatus run = fleet.state.submitAs(team, "c" + trialMillis.size(), options);
    trialMillis.put(run.commitId(), millis);
    return run;
  }

  private double cpuMillis(RunStatus run) {
    return (double) fleet.state.status(run.run()).saved() * trialMillis.get(run.commitId());
  }

  private Standing standing(RunStatus run) {
    return fleet.scheduler.standing(Plan.numberOf(run.run())).orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 500, 5000", "2, 2, 8000, 400", "3, 4, 500, 20000", "20, 4, 10000, 2000"})
  void teamsGetCpuTimeByWeightWhateverTheirTrialsCost(
      int workers, int slots, int heavyMillis, int lightMillis) {
    add(workers, slots);
    weigh("heavy", 3);
    RunStatus light = submit("light", 50_000, lightMillis);
    RunStatus heavy = submit("heavy", 90_000, heavyMillis);
    fleet.runFor(500_000);
    assertThat(cpuMillis(heavy) / (cpuMillis(heavy) + cpuMillis(light))).isBetween(0.7, 0.8);
  }

  @Test
  void aNewWeightHoldsAtOnceAndWorkersStayWithTheirTeams() {
    add(20, 4);
    RunStatus one = submit("one", 50_000, 2_000);
    RunStatus two = submit("two", 50_000, 2_000);
    fleet.runFor(30_000);
    weigh("two", 4);
    fleet.runFor(30_000);
    assertThat(standing(one).cores()).isBetween(12, 20);
    assertThat(standing(two).cores()).isBetween(60, 68);

    fleet.workers.forEach(worker -> worker.begunByCommit.clear());
    fleet.runFor(60_000);
    assertThat(fleet.workers)
        .filteredOn(worker -> worker.begunByCommit.size() > 1)
        .hasSizeLessThan(4);
  }

  @Test
  void aBurstDelaysAnotherTeamNoMoreThanOneRunWould() {
    add(10, 4);
    IntStream.range(0, 40).forEach(i -> submit("burst", 400, 1_000));
    fleet.runFor(5_000);
    fleet.finish(submit("other", 800, 1_000));
    assertThat(fleet.nowMillis - 5_000).isLessThan(48_000);
  }

  @Test
  void smallRunsGoFirstButCannotTakeMoreThanTheirTeamsShare() {
    add(10, 4);
    IntStream.range(0, 3).forEach(i -> submit("large" + i, 50_000, 1_000));
    fleet.runFor(10_000);
    fleet.finish(submit("small", 120, 1_000));
    assertThat(fleet.nowMillis - 10_000)
        .as("a quarter of the fleet would take 12 s")
        .isLessThan(8_000);

    List<RunStatus> stream =
        IntStream.range(0, 60).mapToObj(i -> submit("small", 120, 1_000)).toList();
    fleet.runFor(150_000);
    assertThat(stream.stream().mapToDouble(this::cpuMillis).sum() / (40 * 150_000))
        .isBetween(0.2, 0.3);
  }

  @Test
  void runsThatEndBetweenTwoHeartbeatsAreChargedToo() {
    add(4, 2);
    RunStatus large = submit("large", 50_000, 200);
    List<RunStatus> stream =
        IntStream.range(0, 400).mapToObj(i -> submit("small", 16, 200)).toList();
    fleet.runFor(100_000);
    assertThat(fleet.state.status(stream.get(399).run()).ended()).isFalse();
    assertThat(cpuMillis(large) / (8 * 100_000)).isBetween(0.38, 0.6);
  }

  @Test
  void aRunOfRechecksGetsItsTeamsShare() {
    add(10, 4);
    RunStatus first = fleet.finish(submit("audit", 2_000, 200));
    submit("other", 90_000, 200);
    fleet.runFor(5_000);
    long begunMillis = fleet.nowMillis;
    fleet.finish(fleet.state.submitAs("audit", first.commit(), RunOptions.of(2_000, 0L, 1)));
    assertThat(fleet.nowMillis - begunMillis).as("half of the fleet takes 20 s").isLessThan(25_000);
  }

  @Test
  void aGateThatNeedsOnlyARecheckDoesNotWaitForALongRunOfItsCommit() {
    add(4, 2);
    RunStatus nightly = submit("team", RunOptions.of(50_000, 0L, 0), 100);
    fleet.runFor(20_000);
    fleet.finish(fleet.state.submitAs("team", nightly.commit(), RunOptions.of(20, 100L, 0.2)));
    assertThat(fleet.nowMillis).isLessThan(30_000);
  }

  @Test
  void noEndIsForecastBehindARunThatWasNeverTimed() {
    add(1, 1);
    fleet.finish(submit("timed", 20, 1_000));
    submit("new", 100, 30_000);
    RunStatus behind = submit("timed", 20, 1_000);
    fleet.runFor(3_000);
    assertThat(standing(behind).endsInMillis()).isNull();
    fleet.runFor(35_000);
    assertThat(standing(behind).endsInMillis()).isPositive();
  }

  @Test
  void withinATeamTheRunThatNeedsLessCpuGoesFirstThoughItHasMoreTrials() {
    add(36, 4);
    submit("team", 1_500, 10_000);
    fleet.runFor(1_000);
    fleet.finish(submit("team", 2_000, 500));
    assertThat(fleet.nowMillis).as("behind the other, it would take 110 s").isLessThan(45_000);
  }

  @Test
  void aBackgroundRunFillsIdleCoresAndGivesThemUpAtOnce() {
    add(5, 4);
    RunStatus soak = submit("soak", RunOptions.of(100, 0L, 0.01).inBackground(true), 60_000);
    fleet.runFor(5_000);
    assertThat(standing(soak).cores()).isEqualTo(20);
    assertThat(fleet.scheduler.queuedCoreSeconds(false)).isZero();

    RunStatus commit = submit("other", 400, 1_000);
    fleet.runFor(5_000);
    assertThat(standing(soak).cores()).isZero();
    assertThat(standing(soak).waitsFor()).isEqualTo("No core is idle");
    fleet.finish(commit);
    assertThat(fleet.nowMillis).isLessThan(5_000 + 23_000);
    assertThat(fleet.finish(soak).outcome()).isEqualTo(RunStatus.Result.PASS);
  }

  @Test
  void aGateDoesNotWaitForTheBackgroundRunOfItsOwnCommit() {
    add(5, 4);
    RunOptions options = RunOptions.of(200, 0L, 0.01);
    submit("other", 50_000, 1_000);
    RunStatus soak = fleet.state.submitAs("team", "same", options.inBackground(true));
    RunStatus gate = fleet.state.submitAs("team", "same", options);
    assertThat(gate.run()).isNotEqualTo(soak.run());
    assertThat(fleet.finish(gate).passed()).isEqualTo(200);
    assertThat(fleet.nowMillis).isLessThan(30_000);
  }

  private RunStatus submitSized(String pipeline, int trials, long events, long millis) {
    String label = "c" + trialMillis.size();
    RunStatus run =
        fleet.state.submitAs("team", pipeline, label, events, RunOptions.of(trials, 0L, 0));
    trialMillis.put(run.commitId(), millis);
    return run;
  }

  private double shownOverTrue(RunStatus run) {
    double shownMillis = requireNonNull(standing(run).endsInMillis());
    long fromMillis = fleet.nowMillis;
    fleet.finish(run);
    return shownMillis / (fleet.nowMillis - fromMillis);
  }

  @Test
  void withNoWorkerAnUntimedPipelineIsEstimatedFromItsEvents() {
    submitSized("new", 5_000, 2_000_000, 25_000);
    assertThat(fleet.scheduler.queuedCoreSeconds(false)).isBetween(60_000.0, 250_000.0);
  }

  @Test
  void aLargerSizeAndAnUntimedPipelineAreForecastByTheirEvents() {
    add(2, 2);
    fleet.finish(submitSized("timed", 40, 200_000, 1_000));
    submitSized("new", 20, 1_200_000, 5_500);
    RunStatus larger = submitSized("timed", 40, 1_200_000, 5_500);

    assertThat(shownOverTrue(larger)).isBetween(0.75, 1.25);
  }

  @Test
  void theEndBehindRedCommitsCountsTheirDearTrialsAndNewRunners() {
    add(2, 1);
    fleet.workers.forEach(worker -> worker.startMillis = 5_000);
    fleet.finish(submitSized("p", 40, 200_000, 1_000));
    fleet.workers.forEach(worker -> worker.verdict = seed -> Stubs.fail(seed, FindingKind.LOST));
    submitSized("p", 20, 200_000, 4_000);
    submitSized("p", 20, 200_000, 1_000);
    RunStatus last = submitSized("p", 20, 200_000, 1_000);
    fleet.runFor(25_000);

    assertThat(shownOverTrue(last)).isBetween(0.7, 1.3);
  }

  @Test
  void aSecondRunOfACommitHasNoCoresWhileItWaits() {
    add(1, 2);
    RunStatus first = submit("team", RunOptions.of(100, 0L, 0), 1_000);
    fleet.runFor(3_000);
    RunStatus second = fleet.state.submitAs("team", first.commit(), RunOptions.of(100, 500L, 0));
    fleet.runFor(3_000);

    assertThat(standing(first).cores()).isEqualTo(2);
    assertThat(standing(second).cores()).isZero();
    assertThat(standing(second).waitsFor()).startsWith("Behind " + first.run());
  }

  @Test
  void aQueuedRunIsToldItsPlaceAndItsEnd() {
    RunStatus first = submit("team", 600, 1_000);
    assertThat(fleet.scheduler.queuedCoreSeconds(false))
        .as("with no worker, by a guess")
        .isPositive();
    assertThat(standing(first).waitsFor()).isEqualTo("No worker is connected");
    add(10, 4);
    submit("team", 600, 1_000);
    RunStatus third = submit("team", 600, 1_000);
    submit("other", 300, 3_000);
    fleet.runFor(15_000);

    Standing shown = standing(third);
    assertThat(shown.place()).isEqualTo(3);
    assertThat(shown.waitsFor()).isEqualTo("Behind " + first.run() + " of team and 1 more");
    assertThat(fleet.scheduler.queuedCoreSeconds(false)).isBetween(2_050.0, 2_250.0);
    fleet.finish(third);
    assertThat(shown.endsInMillis() / (fleet.nowMillis - 15_000.0)).isBetween(0.9, 1.1);
  }
}
