package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.schedule.FleetSimulation.Model;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs end, whoever else submits and however workers come and go. All times are simulated. */
class ElasticFleetTest {
  private FleetSimulation fleet;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    fleet = new FleetSimulation(folder);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  private boolean runs(RunStatus run) {
    return fleet.state.queries.run(run.run()).running();
  }

  /** Replaces a third of the workers each minute, one at a time, until the run ends. */
  private RunStatus finishUnderChurn(
      RunStatus run, Consumer<Model> likeTheOthers, long limitMillis) {
    long endMillis = fleet.nowMillis + limitMillis;
    SplittableRandom random = new SplittableRandom(1);
    while (runs(run)) {
      assertThat(fleet.nowMillis).as("simulated time").isLessThan(endMillis);
      List<Model> alive = fleet.workers.stream().filter(worker -> worker.alive).toList();
      Model leaver = alive.get(random.nextInt(alive.size()));
      leaver.alive = false;
      fleet.add(1, leaver.info.slots(), leaver.trialMillis).forEach(likeTheOthers);
      fleet.runFor(180_000 / alive.size());
    }
    return fleet.state.status(run.run());
  }

  @ParameterizedTest
  @CsvSource({"4,1,false", "20,4,false", "20,14,false", "100,30,false", "100,30,true"})
  void aHangingCommitCostsAFewTimeoutsInAFleetThatHasShrunk(int workers, int gone, boolean busy) {
    fleet.add(workers, 4, 1_000);
    fleet.finish(fleet.submit("sound", 8 * workers));
    fleet.workers.subList(0, gone).forEach(worker -> worker.alive = false);
    fleet.runFor(10_000);
    RunStatus run = fleet.submit("hanging", 20_000);
    fleet.workers.forEach(worker -> worker.loops = trial -> trial.commit().equals(run.commitId()));
    if (busy) {
      fleet.submit("other", 100_000);
    }
    long startMillis = fleet.nowMillis;

    RunStatus ended = fleet.finish(run);

    assertThat(ended.state()).isEqualTo(RunStatus.State.ABANDONED);
    assertThat(ended.saved()).isZero();
    assertThat(fleet.nowMillis - startMillis).isLessThan(7L * FleetSimulation.LOOP_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 30, 90})
  void aHangingCommitCostsAFewTimeoutsWhileWorkersAreReplaced(int workers) {
    Consumer<Model> hangs = worker -> worker.loops = trial -> true;
    fleet.add(workers + workers / 3, 2, 1_000).forEach(hangs);
    fleet.workers.subList(0, workers / 3).forEach(worker -> worker.alive = false);

    RunStatus ended =
        finishUnderChurn(fleet.submit("hanging", 20_000), hangs, 8L * FleetSimulation.LOOP_MILLIS);

    assertThat(ended.state()).isEqualTo(RunStatus.State.ABANDONED);
    assertThat(ended.saved()).isZero();
  }

  /** Only the machines that have left could have confirmed or cleared these. */
  @ParameterizedTest
  @CsvSource({"6,20000,1", "30,20000,1", "30,200,50", "12,1,1"})
  void aRunThatNoNewWorkerCanTakeFurtherEnds(int workers, int trials, int oneSeedIn) {
    List.of(fleet.addWithHeap(4_096), fleet.addWithHeap(4_096))
        .forEach(large -> large.alive = false);
    Consumer<Model> small =
        worker -> {
          worker.info = new WorkerInfo(worker.info.id(), worker.info.harness(), 1, 512, 10);
          worker.loops = trial -> trial.seed() % oneSeedIn == 0;
        };
    fleet.add(workers, 1, 1_000).forEach(small);

    RunStatus ended = finishUnderChurn(fleet.submit("large", trials), small, 600_000);

    assertThat(ended.state()).isEqualTo(RunStatus.State.ABANDONED);
    assertThat(ended.inconclusive()).isZero();
  }

  private void sayGoodbye(Model worker) {
    worker.alive = false;
    fleet.scheduler.goodbye(worker.heartbeat(fleet.nowMillis));
  }

  @Test
  void aRunWhoseWorkersKeepVanishingBeforeATrialEndsEndsToo() {
    fleet.add(6, 1, 240_000);
    RunStatus run = fleet.submit("long", 100);
    for (int oldest = 0; runs(run); oldest++) {
      assertThat(fleet.nowMillis).as("simulated time").isLessThan(720_000);
      fleet.runFor(30_000);
      fleet.workers.get(oldest).alive = false;
      fleet.add(1, 1, 240_000);
    }

    assertThat(fleet.state.status(run.run()).reason()).contains("Workers leave before");
  }

  @Test
  void longTrialsSurviveWorkersThatAreOftenCutOff() {
    List<Model> workers = fleet.add(6, 1, 900_000);
    RunStatus run = fleet.state.submit("long", RunOptions.of(6, 0L, 0));
    for (int turn = 0; runs(run) && turn < 100; turn++) {
      fleet.runFor(10_000);
      workers.get(turn % 6).alive = false;
      fleet.runFor(20_000);
      workers.get(turn % 6).alive = true;
    }

    assertThat(fleet.state.status(run.run()).outcome()).isEqualTo(RunStatus.Result.PASS);
  }

  @Test
  void aRunWhoseTrialsOutlastEveryWorkerEndsAndSaysSo() {
    fleet.add(6, 1, 240_000);
    RunStatus run = fleet.submit("long", 100);
    for (int oldest = 0; runs(run); oldest++) {
      assertThat(fleet.nowMillis).as("simulated time").isLessThan(600_000);
      fleet.runFor(30_000);
      sayGoodbye(fleet.workers.get(oldest));
      fleet.add(1, 1, 240_000);
    }

    assertThat(fleet.state.status(run.run()).reason()).contains("Workers leave before");
  }

  @ParameterizedTest
  @CsvSource({
    "1,1,true",
    "2,1,false",
    "2,4,true",
    "6,1,true",
    "6,1,false",
    "6,4,false",
    "40,2,true",
    "40,2,false"
  })
  void soDoesOneOfWhichOnlySomeTrialsDo(int workers, int slots, boolean withGoodbyes) {
    Consumer<Model> twoSeedsAreLong = worker -> worker.isEndless = seed -> seed % 50 == 7;
    fleet.add(workers, slots, 500).forEach(twoSeedsAreLong);
    RunStatus run = fleet.submit("long", 100);
    for (int oldest = 0; runs(run); oldest++) {
      assertThat(fleet.nowMillis).as("simulated time").isLessThan(1_800_000);
      fleet.runFor(180_000 / workers);
      if (withGoodbyes) {
        sayGoodbye(fleet.workers.get(oldest));
      }
      fleet.workers.get(oldest).alive = false;
      fleet.add(1, slots, 500).forEach(twoSeedsAreLong);
    }

    RunStatus ended = fleet.state.status(run.run());
    assertThat(ended.reason()).contains("Workers leave before");
    assertThat(ended.passed()).isGreaterThan(90);
    assertThat(ended.inconclusive()).isZero();
  }

  @Test
  void aFleetThatWasScaledDownWaitsForNobodyAndARunOutlastsATimeWithNone() {
    fleet.add(40, 1, 100);
    fleet.workers.subList(12, 40).forEach(this::sayGoodbye);
    fleet.runFor(100);
    assertThat(fleet.scheduler.usualFleet().workers()).isEqualTo(12);

    RunStatus run = fleet.submit("sound", 200);
    fleet.runFor(500);
    fleet.workers.subList(0, 12).forEach(this::sayGoodbye);
    fleet.runFor(400_000);
    fleet.add(3, 1, 100);

    assertThat(fleet.finish(run).outcome()).isEqualTo(RunStatus.Result.PASS);
  }

  @Test
  void longTrialsOutlastBrokenWorkersThatKeepComing() {
    Model sound = fleet.add(1, 2, 420_000).get(0);
    RunStatus run = fleet.state.submit("slow", RunOptions.of(2, 0L, 0));
    while (runs(run)) {
      fleet.add(1, 1, 100).get(0).verdict = seed -> Verdict.inconclusive(seed, "It crashed");
      fleet.runFor(20_000);
      fleet.workers.stream()
          .filter(worker -> !worker.equals(sound))
          .forEach(worker -> worker.alive = false);
    }

    assertThat(fleet.state.status(run.run()).outcome()).isEqualTo(RunStatus.Result.PASS);
  }

  /**
   * An older soak and a stream of smaller runs, of sizes and on a fleet that the seed draws. Those
   * of the first eight seeds are too large to pass the run once it has begun.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void aRunThatIsNeitherSmallestNorOldestEndsInAFewTimesItsOwnWork(long seed) {
    int divisor = seed < 8 ? 1 : 5;
    SplittableRandom random = new SplittableRandom(seed);
    int workers = random.nextInt(1, 20);
    int trials = workers * random.nextInt(10, 60);
    int soaks = random.nextInt(1, 3);
    fleet.add(workers, 1, 500);
    IntStream.range(0, soaks).forEach(i -> fleet.submit("soak" + i, 100_000));
    RunStatus victim = fleet.submit("victim", trials);
    double limitMillis = (soaks + 1) * (2.5 * trials * 500 / workers + 30_000);

    List<RunStatus> flood = new ArrayList<>();
    while (runs(victim)) {
      assertThat((double) fleet.nowMillis).as("simulated time").isLessThan(limitMillis);
      while (flood.stream().filter(this::runs).count() < 3) {
        flood.add(
            fleet.submit("flood" + flood.size(), random.nextInt(trials / 2, trials) / divisor));
      }
      fleet.runFor(500);
    }

    int flooded = flood.stream().mapToInt(run -> fleet.state.status(run.run()).passed()).sum();
    assertThat(flooded + (divisor == 1 ? trials : 0))
        .as("smaller runs keep half of the fleet")
        .isGreaterThan((int) (0.4 * workers * fleet.nowMillis / 500));
  }

  @Test
  void ofTwoWorkersWithOneNameOneWorksAndTheOtherIsToldWhyNot() {
    IntFunction<Heartbeat> process =
        number ->
            new Heartbeat(
                new WorkerInfo("twin", TestCluster.HARNESS, 1, 512, 10, number),
                List.of(),
                List.of());
    fleet.scheduler.heartbeat(process.apply(1));
    fleet.scheduler.heartbeat(process.apply(2));
    assertThat(fleet.scheduler.workers().workers())
        .as("as after a restart")
        .singleElement()
        .matches(worker -> worker.trouble().isEmpty());

    assertThatThrownBy(() -> fleet.scheduler.heartbeat(process.apply(1)))
        .hasMessageContaining("its own --name");
    fleet.scheduler.heartbeat(process.apply(2));
    assertThat(fleet.scheduler.workers().workers().get(0).namesakes()).isOne();

    fleet.runFor(5_000);
    fleet.scheduler.heartbeat(process.apply(1));
    assertThat(fleet.scheduler.workers().workers().get(0).info().process()).isOne();
  }
}
