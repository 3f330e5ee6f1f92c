package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.FleetSimulation.Model;
import dev.tidemark.coordinator.state.FleetSize;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.protocol.message.RunStatus.State;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one machine lacks never becomes a seed's verdict. All times are simulated. */
class MachinesLackTest {
  private FleetSimulation fleet;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    fleet = new FleetSimulation(folder);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  private static Verdict outOfMemory(long seed) {
    return Verdict.inconclusive(seed, "OutOfMemoryError");
  }

  private void report(Model worker, RunStatus run, boolean refused, String message) {
    var problem = new Report.Problem(run.commitId(), refused, message);
    fleet.scheduler.reported(new Report(worker.info, List.of(), List.of(), List.of(problem)));
    fleet.runFor(500);
  }

  /** Broken workers with the default heap say nothing of what is wrong with them. */
  @ParameterizedTest
  @CsvSource({"1,32", "2,32", "4,32", "1,512", "2,512", "4,512"})
  void whileTheHealthyWorkersAreAwayOthersSaveNothingEvenUnderANewLeader(int broken, int heap) {
    List<Model> healthy = fleet.add(2, 1, 100);
    for (int i = 0; i < broken; i++) {
      fleet.addWithHeap(heap).verdict = MachinesLackTest::outOfMemory;
    }
    healthy.forEach(worker -> worker.alive = false);
    fleet.runFor(500);
    RunStatus run = fleet.submit("a", 20);
    fleet.runFor(15_000);
    fleet.elect();
    fleet.runFor(60_000);

    assertThat(fleet.state.status(run.run()).saved()).isZero();
    assertThat(fleet.executions()).isLessThan(20 * broken * broken + 20);
    assertThat(fleet.scheduler.obstacle(fleet.state.queries.run(run.run())))
        .hasValueSatisfying(why -> assertThat(why).contains("OutOfMemoryError"));
    healthy.forEach(worker -> worker.alive = true);
    assertThat(fleet.finish(run).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aRunSaysWhatItWaitsForAtTheFirstWordOfItsOnlyWorker() {
    fleet.add(2, 1, 100).forEach(healthy -> healthy.alive = false);
    fleet.runFor(5_000);
    fleet.add(1, 2, 8_000).get(0).verdict = MachinesLackTest::outOfMemory;
    RunStatus run = fleet.submit("a", 20);

    fleet.runFor(9_000);

    assertThat(fleet.scheduler.obstacle(fleet.state.queries.run(run.run())))
        .hasValueSatisfying(why -> assertThat(why).contains("OutOfMemoryError"));
  }

  /** They conclude most trials, and being quick, they are the first to try each other's. */
  @ParameterizedTest
  @CsvSource({"2,1", "2,10", "3,2", "4,1", "4,20"})
  void flakyWorkersThatFailOnTheSameSeedsSaveNothing(int flaky, int healthy) {
    for (Model worker : fleet.add(flaky, 2, 50)) {
      worker.verdict = seed -> seed % 50 == 49 ? crashed(seed) : Stubs.pass(seed);
    }
    fleet.add(healthy, 1, 2_000);

    assertThat(fleet.finish(fleet.submit("a", 400)).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aSeedThatReallyLoopsLendsFlakyWorkersNoCredit() {
    List<Model> flaky = fleet.add(2, 2, 50);
    fleet.add(4, 1, 500);
    for (Model worker : fleet.workers) {
      worker.verdict =
          seed ->
              seed == 30
                  ? Verdict.inconclusive(seed, "It loops")
                  : flaky.contains(worker) && seed % 100 == 99 ? crashed(seed) : Stubs.pass(seed);
    }

    assertThat(fleet.finish(fleet.submit("a", 1_000)).inconclusive()).isOne();
  }

  private static Verdict crashed(long seed) {
    return Verdict.inconclusive(seed, "the JVM ended with exit code 134");
  }

  @Test
  void aSeedThatOnlyTheLargestWorkerCanHoldGoesThere() {
    for (int i = 0; i < 8; i++) {
      fleet.addWithHeap(512).verdict =
          seed -> seed % 10 == 9 ? outOfMemory(seed) : Stubs.pass(seed);
    }
    fleet.addWithHeap(4_096).trialMillis = 2_000;

    assertThat(fleet.finish(fleet.submit("a", 100)).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void anOlderCommitDoesNotWaitForLargerWorkersThatCannotRunIt() {
    for (String id : List.of("large-1", "large-2")) {
      fleet.workers.add(new Model(new WorkerInfo(id, "newer", 1, 12_000, 10), 100));
    }
    for (Model older : fleet.add(2, 1, 100)) {
      older.verdict = seed -> seed == 9 ? outOfMemory(seed) : Stubs.pass(seed);
    }

    RunStatus ended = fleet.finish(fleet.submit("a", 20));

    assertThat(ended.state()).isEqualTo(State.COMPLETE);
    assertThat(ended.inconclusive()).isOne();
  }

  @Test
  void aRunWhoseAbleWorkerStaysAwayEndsAndCanBeSubmittedAgain() {
    Model healthy = fleet.addWithHeap(512);
    fleet.addWithHeap(32).verdict = MachinesLackTest::outOfMemory;
    healthy.alive = false;

    RunStatus first = fleet.finish(fleet.submit("a", 5));
    assertThat(first.state()).isEqualTo(State.ABANDONED);
    assertThat(first.reason()).contains("worker-1", "OutOfMemoryError");
    assertThat(first.saved()).isZero();

    healthy.alive = true;
    assertThat(fleet.finish(fleet.submit("a", 5)).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aWorkerTooSmallToLoadThePipelineDoesNotRefuseItForTheOthers() {
    Model healthy = fleet.addWithHeap(512);
    Model small = fleet.addWithHeap(32);
    small.trialMillis = 600_000;
    healthy.alive = false;
    RunStatus run = fleet.submit("a", 5);
    report(small, run, true, "The pipeline could not be loaded: OutOfMemoryError");
    fleet.runFor(30_000);

    healthy.alive = true;
    assertThat(fleet.finish(run).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aRunThatTheOnlyWorkerHasNoRoomForEndsWithTheReason() {
    Model only = fleet.add(1, 1, 60_000).get(0);
    RunStatus run = fleet.submit("a", 5);
    report(only, run, false, "No space left on device");
    assertThat(fleet.state.status(run.run()).ended()).isFalse();
    report(only, run, false, "No space left on device");

    RunStatus ended = fleet.state.status(run.run());
    assertThat(ended.outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(ended.reason()).contains("No space left on device");
    assertThat(ended.saved()).isZero();
  }

  @Test
  void aFleetThatHasBeenSmallerForAnHourHasShrunk() {
    var workers = new Fleet(false, FleetSize.of(List.of()), 0);
    WorkerInfo stays = new WorkerInfo("stays", "h", 1);
    workers.hear(stays, 0);
    workers.hear(new WorkerInfo("goes", "h", 1), 0);
    for (long nowMillis = 0; nowMillis < 7_200_000; nowMillis += 60_000) {
      workers.hear(stays, nowMillis);
      workers.measure(nowMillis);
      workers.removeSilent(nowMillis);
      assertThat(workers.usual().workers()).isEqualTo(nowMillis <= 3_660_000 ? 2 : 1);
      assertThat(workers.view(nowMillis).lost())
          .as("the silent one is shown for an hour")
          .hasSize(nowMillis > 0 && nowMillis <= 3_600_000 ? 1 : 0);
    }
  }
}
