package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.FleetSimulation.Model;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.TrialId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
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
import org.junit.jupiter.params.provider.ValueSource;

/** What one run may cost another, and a slow machine a run. All times here are simulated. */
class UnderLoadTest {
  @TempDir Path folder;
  private FleetSimulation fleet;

  @BeforeEach
  void open() throws IOException {
    fleet = new FleetSimulation(folder);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  private void loop(RunStatus run, int oneSeedIn) {
    for (FleetSimulation.Model worker : fleet.workers) {
      worker.loops =
          trial -> trial.commit().equals(run.commitId()) && trial.seed() % oneSeedIn == 0;
    }
  }

  @Test
  void aFewLoopingSeedsHoldUpAnotherRunOnlyUntilTheirFirstEnd() {
    fleet.add(2, 2, 500);
    RunStatus looping = fleet.submit("looping", 5);
    loop(looping, 1);
    fleet.runFor(1_000);
    assertThat(fleet.finish(fleet.submit("sound", 36)).passed()).isEqualTo(36);
    assertThat(fleet.nowMillis).isLessThan(FleetSimulation.LOOP_MILLIS + 8_000);
    assertThat(fleet.finish(looping).outcome()).isEqualTo(RunStatus.Result.INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10})
  void aLargeRunThatLoopsLeavesMostOfTheFleetToTheRest(int oneSeedIn) {
    fleet.add(16, 4, 1_000);
    fleet.submit("first", 800);
    loop(fleet.submit("looping", 800), oneSeedIn);
    List<RunStatus> later =
        IntStream.range(0, 3).mapToObj(i -> fleet.submit("later" + i, 800)).toList();
    fleet.runFor(22_000);
    fleet.finish(fleet.submit("small", 200));
    assertThat(fleet.nowMillis).isLessThan(22_000 + 10_000);
    later.forEach(fleet::finish);
    double soundMillis = (4 * 800 + 200) * 1_000.0 / 64;
    assertThat((double) fleet.nowMillis).isLessThan(1.25 * soundMillis);
  }

  @Test
  void aRunInWhichMostSeedsLoopIsAbandonedThoughSomePass() {
    fleet.add(16, 4, 1_000);
    RunStatus run = fleet.submit("looping", 20_000);
    fleet.workers.forEach(worker -> worker.loops = trial -> trial.seed() % 5 > 0);
    RunStatus ended = fleet.finish(run);
    assertThat(ended.state()).isEqualTo(RunStatus.State.ABANDONED);
    assertThat(ended.outcome()).isEqualTo(RunStatus.Result.INCONCLUSIVE);
    assertThat(ended.passed()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"16, 800, 400", "16, 800, 40", "100, 20000, 20000", "100, 20000, 100"})
  void aRunInWhichHardlyAnySeedPassesEndsWithinAFewLoops(int workers, int trials, int passesOneIn) {
    fleet.add(workers, 4, 1_000);
    RunStatus run = fleet.submit("looping", trials);
    fleet.workers.forEach(worker -> worker.loops = trial -> trial.seed() % passesOneIn != 1);

    RunStatus ended = fleet.finish(run);

    assertThat(ended.state()).isEqualTo(RunStatus.State.ABANDONED);
    assertThat(ended.passed()).isPositive();
    assertThat(fleet.nowMillis).isLessThan(5 * FleetSimulation.LOOP_MILLIS);
  }

  @Test
  void aRunThatLoopsOnAnIdleFleetGivesItUpWhenAnotherComes() {
    fleet.add(16, 4, 1_000);
    RunStatus looping = fleet.submit("looping", 800);
    loop(looping, 1);
    fleet.runFor(1_000);

    fleet.finish(fleet.submit("small", 200));

    assertThat(fleet.nowMillis).isLessThan(FleetSimulation.LOOP_MILLIS * 3 / 4);
    assertThat(fleet.finish(looping).outcome()).isEqualTo(RunStatus.Result.INCONCLUSIVE);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 6_000, 15_000})
  void aRunWithLongStepsIsNotCalledALoop_andLosesTrialsOnlyOnce(int stepMillis) {
    fleet.add(16, 4, 16_000).forEach(worker -> worker.longStepMillis = stepMillis);
    RunStatus slow = fleet.submit("slow", 400);
    fleet.runFor(1_000);
    RunStatus other = fleet.submit("other", 400);
    Map<String, List<Long>> dropTimesByCommit = new HashMap<>();

    while (!fleet.state.status(slow.run()).ended() || !fleet.state.status(other.run()).ended()) {
      assertThat(fleet.nowMillis).isLessThan(800 * 16_000 / 64 * 5 / 4);
      fleet.runFor(50);
      for (RunStatus run : List.of(slow, other)) {
        fleet
            .scheduler
            .standing(Plan.numberOf(run.run()))
            .ifPresent(
                shown -> assertThat(String.valueOf(shown.waitsFor())).doesNotContain("few cores"));
      }
      for (FleetSimulation.Model worker : fleet.workers) {
        for (TrialId dropped : worker.droppedUnderWay) {
          dropTimesByCommit
              .computeIfAbsent(dropped.commit(), any -> new ArrayList<>())
              .add(fleet.nowMillis);
        }
        worker.droppedUnderWay.clear();
      }
    }

    assertThat(fleet.finish(slow).passed() + fleet.finish(other).passed()).isEqualTo(800);
    for (List<Long> times : dropTimesByCommit.values()) {
      assertThat(times).as("a run fills the 64 slots at most once").hasSizeLessThanOrEqualTo(64);
      assertThat(times.get(times.size() - 1) - times.get(0)).isLessThanOrEqualTo(1_000);
    }
    assertThat(fleet.nowMillis).isLessThan(800 * 16_000 / 64 * 5 / 4);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 1, false",
    "2, 1, true",
    "2, 4, false",
    "2, 4, true",
    "16, 4, false",
    "16, 4, true"
  })
  void runsThatLackOnlyRechecksDoNotWaitForLoops(int workers, int slots, boolean election) {
    fleet.add(workers, slots, 500);
    RunStatus looping = fleet.submit("looping", 800);
    loop(looping, 1);
    fleet.runFor(1_000);
    List<RunStatus> runs = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      RunStatus run = fleet.state.submit("run" + i, RunOptions.of(4, 0L, 1));
      for (int seed = 0; seed < 4; seed++) {
        int first = fleet.workers.get(seed % 2).info.id().hashCode();
        fleet.state.save(
            run.commitId(), Stubs.pass(seed), first, first, new Ruling.Save(false, false, false));
      }
      runs.add(run);
    }
    if (election) {
      fleet.elect();
    }
    runs.forEach(run -> assertThat(fleet.finish(run).outcome()).isEqualTo(RunStatus.Result.PASS));
    // One loop is spared, so that its run ends too. A worker of one slot must sit that one out.
    assertThat(fleet.nowMillis).isLessThan((slots == 1 ? FleetSimulation.LOOP_MILLIS : 0) + 10_000);
    assertThat(fleet.finish(looping).outcome()).isEqualTo(RunStatus.Result.INCONCLUSIVE);
  }

  private void loseOneWorkerOfThree() {
    Model lost = fleet.add(3, 1, 200).get(0);
    fleet.runFor(1_000);
    lost.alive = false;
  }

  @ParameterizedTest
  @CsvSource({"80, 4", "600, 60", "20000, 1"})
  void aRunWhoseLoopsNobodyCanConfirmEndsAndSavesNoneOfThem(int trials, int oneSeedIn) {
    loseOneWorkerOfThree();
    RunStatus run = fleet.submit("looping", trials);
    fleet.workers.forEach(
        worker -> worker.loops = trial -> trial.seed() > 3 && trial.seed() % oneSeedIn == 0);

    fleet.runFor(900_000);

    RunStatus ended = fleet.state.status(run.run());
    assertThat(ended.state()).isEqualTo(RunStatus.State.ABANDONED);
    assertThat(ended.reason()).contains("no worker that could confirm that is here");
    assertThat(ended.inconclusive()).isZero();
    if (oneSeedIn > 1) {
      assertThat(ended.passed()).isEqualTo(trials - trials / oneSeedIn + 1);
    }
  }

  @Test
  void loopsThatNobodyCanConfirmLeaveTheCoresToOtherRuns() {
    loseOneWorkerOfThree();
    RunStatus looping = fleet.submit("looping", 600);
    loop(looping, 100);
    fleet.runFor(200_000);

    assertThat(fleet.finish(fleet.submit("sound", 600)).passed()).isEqualTo(600);

    assertThat(fleet.nowMillis).isLessThan(200_000 + 60_000 + 2 * FleetSimulation.LOOP_MILLIS);
    fleet.workers.get(0).alive = true;
    assertThat(fleet.finish(looping).inconclusive()).isEqualTo(6);
  }

  @Test
  void aRunWhoseLoopsNobodyCanConfirmEndsInABusyClusterToo() {
    loseOneWorkerOfThree();
    RunStatus looping = fleet.submit("looping", 40);
    loop(looping, 10);
    fleet.submit("endless", 1_000_000);

    RunStatus ended = fleet.finish(looping);

    assertThat(ended.state()).isEqualTo(RunStatus.State.ABANDONED);
    assertThat(ended.passed()).isEqualTo(36);
  }

  @Test
  void theTrialsOfARunThatHasEndedDelayNoOther() {
    fleet.add(4, 2, 30_000);
    RunStatus first = fleet.submit("first", 100);
    fleet.runFor(1_000);
    fleet.workers.forEach(worker -> worker.trialMillis = 100);

    fleet.state.apply(new Command.Stop(first.run(), RunStatus.State.CANCELLED, "", 0));
    fleet.finish(fleet.submit("next", 8));

    assertThat(fleet.nowMillis).isLessThan(1_000 + 800);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 70, 80, 90, 100})
  void aSmallRunDoesNotWaitForTheEndsOfRunsThatOverlap(int afterSeconds) {
    fleet.add(10, 4, 1_000).forEach(worker -> worker.startMillis = 1_500);
    IntStream.range(0, 20).forEach(i -> fleet.submit("large" + i, 500));
    fleet.runFor(afterSeconds * 1_000L);

    fleet.finish(fleet.submit("small", 200));

    assertThat(fleet.nowMillis - afterSeconds * 1_000L).isLessThan(12_000);
  }

  @Test
  void aRunThatLoopsBehindAQueueEndsOnItsFewCores() {
    fleet.add(25, 4, 1_000);
    fleet.finish(fleet.submit("earlier", 400));
    RunStatus looping = fleet.submit("looping", 1_000);
    fleet.workers.forEach(
        worker ->
            worker.loops = trial -> trial.commit().equals(looping.commitId()) && trial.seed() != 1);
    RunStatus large = fleet.submit("large", 30_000);

    assertThat(fleet.finish(looping).state()).isEqualTo(RunStatus.State.ABANDONED);
    assertThat(fleet.state.status(large.run()).ended()).isFalse();
  }

  @Test
  void aLongUploadKeepsItsPlaceAheadOfRunsThatWereSubmittedMeanwhile() {
    fleet.add(4, 2, 500);
    fleet.submit("first", 160);
    RunStatus later = fleet.submit("later", 160);
    fleet.finish(fleet.state.submit("large jar", RunOptions.of(160, 0L, 0.01), 5_000));
    assertThat(fleet.state.status(later.run()).passed()).isLessThan(80);
  }

  @Test
  void aSlowMachineStartsNoTrialThatWouldEndAfterTheRest() {
    fleet.add(30, 4, 6_000);
    fleet.add(70, 4, 3_000);
    fleet.workers.forEach(worker -> worker.trialMillis += 7L * fleet.workers.indexOf(worker));
    double trialsPerMilli =
        fleet.workers.stream().mapToDouble(worker -> 4.0 / worker.trialMillis).sum();
    fleet.finish(fleet.submit("a", 5_000));
    assertThat((double) fleet.nowMillis).isLessThan(5_050 / trialsPerMilli + 3_500);
  }
}
