package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.schedule.FleetSimulation.Model;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.RunStatus.Result;
import dev.tidemark.protocol.message.RunStatus.State;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * With a sick or small worker about, seeds get the verdicts of a sound cluster. Time is simulated.
 */
class SickWorkersTest {
  private static final LongFunction<Verdict> DISK_ERROR = throwsAt("java.io.RandomAccessFile.read");
  private static final LongFunction<Verdict> OWN_BUG = throwsAt("com.example.Job.map");
  private static final LongFunction<Verdict> NO_HEAP = endsAs(Ending.Kind.EXHAUSTED);

  private FleetSimulation fleet;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    fleet = new FleetSimulation(folder);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  private static LongFunction<Verdict> throwsAt(String frame) {
    Ending ending = new Ending(Ending.Kind.CRASH_LOOP, "It throws on every restart\n\tat " + frame);
    return seed -> Stubs.fail(seed, FindingKind.CRASH_LOOP).endedBy(ending);
  }

  private static LongFunction<Verdict> endsAs(Ending.Kind kind) {
    return seed -> Verdict.inconclusive(seed, new Ending(kind, "it is " + kind));
  }

  private Stream<Verdict> saved(RunStatus run, int trials) {
    return LongStream.range(0, trials)
        .mapToObj(seed -> fleet.state.queries.verdict(run.run(), seed).verdict());
  }

  @ParameterizedTest
  @CsvSource({"2,0.01", "2,1", "20,0.5"})
  void oneWorkersExceptionFailsNoRightJobEvenInARecheck(int sound, double recheck) {
    fleet.add(1, 2, 50).get(0).verdict = DISK_ERROR;
    fleet.add(sound, 2, 500);

    RunStatus ended = fleet.finish(fleet.state.submit("a", RunOptions.of(200, 0L, recheck)));

    assertThat(ended.outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void oneSickAndOneSoundWorkerFailNoRightJob_whichPassesOnceTheSickOneIsDistrusted() {
    fleet.add(1, 2, 50).get(0).verdict = DISK_ERROR;
    fleet.add(1, 2, 500);

    RunStatus tied = fleet.finish(fleet.submit("a", 200));
    assertThat(tied.outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(tied.failed()).isZero();

    fleet.change(Trust.Change.distrusting("worker-0"));
    assertThat(fleet.finish(fleet.submit("a", 200)).outcome()).isEqualTo(Result.PASS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 1})
  void aSickWorkerDoesNotConfirmItselfWhileTheSoundOnesAreAway(double recheck) {
    Model sick = fleet.add(1, 2, 50).get(0);
    List<Model> sound = fleet.add(2, 2, 500);
    // So the first seeds need only a recheck.
    fleet.finish(fleet.state.submit("a", RunOptions.of(4, 0L, 0)));
    sick.verdict = DISK_ERROR;
    sound.forEach(worker -> worker.alive = false);
    RunStatus run = fleet.state.submit("a", RunOptions.of(200, 0L, recheck));
    fleet.runFor(60_000);

    assertThat(fleet.scheduler.obstacle(fleet.state.queries.run(run.run())).orElse(""))
        .contains("throws on machine worker-0");
    assertThat(sick.executions).isLessThan(50);
    sound.forEach(worker -> worker.alive = true);
    assertThat(fleet.finish(run).outcome()).isEqualTo(Result.PASS);
  }

  @ParameterizedTest
  @CsvSource({"100,true", "100,false", "10000,true", "10000,false"})
  void aSickWorkerUnderANewNameIsNotItsOwnSecondWitness(int downMillis, boolean soundIsBusy) {
    Model sick = fleet.add(1, 2, 50).get(0);
    sick.verdict = DISK_ERROR;
    List<Model> sound = fleet.add(2, 1, 30_000);
    sound.forEach(worker -> worker.alive = soundIsBusy);
    RunStatus run = fleet.submit("a", 6);
    fleet.runFor(6_000);
    sick.alive = false;
    fleet.runFor(downMillis);
    Model renamed =
        new Model(new WorkerInfo("renamed", TestCluster.HARNESS, 2, 0, 0, 1, "worker-0"), 50);
    renamed.verdict = DISK_ERROR;
    fleet.workers.add(renamed);
    fleet.runFor(10_000);

    sound.forEach(worker -> worker.alive = true);
    assertThat(fleet.finish(run).outcome()).isEqualTo(Result.PASS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSickWorkerDoesNotConfirmItselfAgainstAPeerThatSawAnotherEnd(boolean peerThrows) {
    fleet.add(1, 1, 50).get(0).verdict = DISK_ERROR;
    fleet.add(1, 1, 5_000).get(0).verdict = peerThrows ? OWN_BUG : endsAs(Ending.Kind.STOPPED);

    RunStatus ended = fleet.finish(fleet.submit("a", 1));

    assertThat(ended.saved()).isZero();
    assertThat(ended.reason()).contains("throws on machine worker-0");
  }

  @Test
  void aDeadProcessThatIsHeardLateIsNoSecondWitnessForItsMachine() {
    Model sound = fleet.add(2, 1, 30_000).get(0);
    for (int life = 0; life < 2; life++) {
      Model sick =
          new Model(
              new WorkerInfo("sick-" + life, sound.info.harness(), 2, 0, 0, life, "sick"), 50);
      sick.verdict = DISK_ERROR;
      fleet.workers.add(sick);
    }

    assertThat(fleet.finish(fleet.submit("a", 6)).outcome()).isEqualTo(Result.PASS);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 12})
  void aRunEndsIfALargeWorkerHandsItBackAndOnlySmallOnesAreLeft(int small) {
    fleet.addWithHeap(512);
    fleet.addWithHeap(512).handsBack = "No space left on device";
    for (int i = 0; i < small; i++) {
      fleet.addWithHeap(256);
    }
    fleet.workers.forEach(worker -> worker.loops = trial -> true);

    RunStatus ended = fleet.finish(fleet.submit("a", 1));

    assertThat(ended.state()).isEqualTo(State.ABANDONED);
    assertThat(ended.saved()).isZero();
  }

  /** They may yet start that harness, so the small ones' lack is not saved. */
  @Test
  void aRunEndsIfTheLargerMachinesHaveOnlyAnotherHarness() {
    for (int i = 0; i < 3; i++) {
      fleet.addWithHeap(1_024).verdict = NO_HEAP;
      fleet.workers.add(new Model(new WorkerInfo("large-" + i, "other", 1, 8_192, 10), 100));
    }

    RunStatus ended = fleet.finish(fleet.submit("a", 30));

    assertThat(ended.state()).isEqualTo(State.ABANDONED);
    assertThat(ended.saved()).isZero();
    assertThat(ended.reason()).contains("exhausted");
  }

  /** Once they have been found out, their number no longer counts. */
  @Test
  void aDozenFlakyWorkersSaveNothingOnceTheyWereContradicted() {
    List<Model> flaky = fleet.add(12, 2, 50);
    fleet.add(2, 1, 2_000);
    flaky.forEach(worker -> worker.verdict = failingOnce());
    fleet.finish(fleet.submit("a", 200));
    flaky.forEach(
        worker -> worker.verdict = seed -> seed == 249 ? NO_HEAP.apply(seed) : Stubs.pass(seed));

    assertThat(fleet.finish(fleet.submit("b", 400)).outcome()).isEqualTo(Result.PASS);
  }

  private static LongFunction<Verdict> failingOnce() {
    AtomicInteger results = new AtomicInteger();
    return seed -> results.incrementAndGet() == 3 ? NO_HEAP.apply(seed) : Stubs.pass(seed);
  }

  /** They conclude most trials, and being quick, they are the first to try each other's. */
  @ParameterizedTest
  @CsvSource({"5,1", "5,20", "6,3", "9,1", "9,40"})
  void manyFlakyWorkersThatFailOnTheSameSeedsSaveNothing(int flaky, int sound) {
    for (Model worker : fleet.add(flaky, 2, 50)) {
      worker.verdict =
          seed -> seed % 50 == 49 ? endsAs(Ending.Kind.STOPPED).apply(seed) : Stubs.pass(seed);
    }
    fleet.add(sound, 1, 2_000);

    assertThat(fleet.finish(fleet.submit("a", 400)).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void tenFlakyWorkersWithCleanRecordsAreBelieved() {
    for (Model worker : fleet.add(10, 2, 50)) {
      worker.verdict =
          seed -> seed == 99 ? endsAs(Ending.Kind.STOPPED).apply(seed) : Stubs.pass(seed);
    }
    fleet.add(1, 1, 2_000);

    assertThat(fleet.finish(fleet.submit("a", 400)).inconclusive())
        .as("expected to fail: ten-flaky-workers-are-believed")
        .isOne();
  }

  @Test
  void aRunEndsWithNothingSavedIfTheSecondWitnessStaysAway() {
    fleet.add(1, 2, 50).get(0).verdict = DISK_ERROR;
    fleet.add(1, 2, 500).get(0).alive = false;

    RunStatus ended = fleet.finish(fleet.submit("a", 200));

    assertThat(ended.state()).isEqualTo(State.ABANDONED);
    assertThat(ended.saved()).isZero();
    assertThat(ended.reason()).contains("It throws on every restart");
  }

  @Test
  void aContradictedWorkerDoesNotConfirmItselfWhereTheOtherCannotTell() {
    fleet.add(1, 1, 50).get(0).verdict = DISK_ERROR;
    fleet.add(1, 1, 500).get(0).verdict = seed -> seed == 0 ? Stubs.pass(0) : NO_HEAP.apply(seed);

    assertThat(fleet.finish(fleet.submit("a", 2)).failed()).isZero();
  }

  @Test
  void witnessesThatRunOutOfHeapDoNotEraseAFailure() {
    fleet.add(1, 1, 50).get(0).verdict = seed -> Stubs.fail(seed, FindingKind.LOST);
    fleet.add(2, 1, 500).forEach(worker -> worker.verdict = NO_HEAP);

    RunStatus ended = fleet.finish(fleet.submit("a", 12));

    assertThat(ended.unconfirmed()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 5_000})
  void anExceptionDoesNotOutvoteATrialThatRanToItsEndUndecided(int sickMillis) {
    fleet.add(1, 2, sickMillis).get(0).verdict = DISK_ERROR;
    List<Model> sound = fleet.add(2, 2, 500);
    sound.forEach(worker -> worker.verdict = endsAs(Ending.Kind.UNASSUMED));

    RunStatus ended = fleet.finish(fleet.submit("a", 12));

    assertThat(ended.state()).isEqualTo(State.COMPLETE);
    assertThat(saved(ended, 12)).allMatch(verdict -> verdict.ending() == Ending.Kind.UNASSUMED);
    assertThat(sound).noneMatch(worker -> fleet.scheduler.isSetAside(worker.info.id()));
  }

  @Test
  void aWorkerThatWasSetAsideOverAnotherCommitIsWaitedFor() {
    Model sick = fleet.addWithHeap(4_096);
    Model sound = fleet.addWithHeap(256);
    sound.verdict = NO_HEAP;
    fleet.finish(fleet.submit("large", 20));
    assertThat(fleet.scheduler.isSetAside(sound.info.id())).isTrue();
    sick.verdict = DISK_ERROR;
    sound.verdict = Stubs::pass;
    fleet.addWithHeap(256);

    assertThat(fleet.finish(fleet.submit("small", 6)).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aWrongJobFailsOnTheOnlyMachineThatIsLargeEnoughOnceTheOperatorSaysSo() {
    Model able = fleet.addWithHeap(4_096);
    fleet.addWithHeap(32).verdict = NO_HEAP;
    fleet.finish(fleet.submit("a", 20));
    able.verdict = OWN_BUG;

    RunStatus alone = fleet.finish(fleet.submit("b", 6));
    assertThat(alone.outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(alone.unconfirmed()).isNotEmpty();

    fleet.change(Trust.Change.toWitnesses(1));
    assertThat(fleet.finish(fleet.submit("b", 6)).failed()).isEqualTo(6);
  }

  @Test
  void aMachineThatHasYetToBeUpgradedIsWaitedFor() {
    fleet.add(1, 2, 50).get(0).verdict = DISK_ERROR;
    Model older = new Model(new WorkerInfo("sound", "older", 1), 100);
    fleet.workers.add(older);
    RunStatus run = fleet.submit("a", 6);
    fleet.runFor(15_000);
    older.alive = false;
    fleet.add(2, 1, 100);

    assertThat(fleet.finish(run).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aWrongJobIsSavedWithItsOwnExceptionAndNotASickWorkers() {
    fleet.add(1, 2, 50).get(0).verdict = DISK_ERROR;
    fleet.add(2, 2, 500).forEach(worker -> worker.verdict = OWN_BUG);

    RunStatus ended = fleet.finish(fleet.submit("a", 12));

    assertThat(ended.outcome()).isEqualTo(Result.FAIL);
    assertThat(saved(ended, 12)).allMatch(verdict -> verdict.reason().endsWith("Job.map"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void anExceptionIsConfirmedOnlyOnceInARun(int workers) {
    fleet.addWholeFleet(workers, 2, 100).forEach(worker -> worker.verdict = OWN_BUG);

    RunStatus ended = fleet.finish(fleet.submit("a", 200));

    assertThat(ended.failed()).isEqualTo(200);
    assertThat(fleet.executions()).isBetween(201, 220);
  }

  @Test
  void theOnlyWorkersExceptionIsAnAlarmIfANewRunnerDoesNotSeeIt() {
    Model only = fleet.addWholeFleet(1, 1, 100).get(0);
    only.verdict = seed -> only.executions == 3 ? DISK_ERROR.apply(seed) : Stubs.pass(seed);

    RunStatus ended = fleet.finish(fleet.submit("a", 10));

    assertThat(ended.outcome()).isEqualTo(Result.INCONCLUSIVE);
    assertThat(ended.reason()).startsWith("Determinism alarm");
  }

  @ParameterizedTest
  @CsvSource({"1,UNASSUMED", "2,UNASSUMED", "1,STOPPED", "2,STOPPED"})
  void aSmallWorkersEndingIsNeverTheOneSaved(int sound, Ending.Kind kind) {
    for (int i = 0; i < sound; i++) {
      fleet.addWithHeap(4_096).verdict = endsAs(kind);
    }
    Model small = fleet.addWithHeap(32);
    small.verdict = NO_HEAP;
    small.trialMillis = 150;

    RunStatus ended = fleet.finish(fleet.submit("a", 12));

    assertThat(ended.state()).isEqualTo(State.COMPLETE);
    assertThat(saved(ended, 12)).allMatch(verdict -> verdict.ending() == kind);
  }

  @Test
  void smallWorkersDoNotEndARunWhileTheAbleOnesAreAway() {
    List<Model> able = List.of(fleet.addWithHeap(4_096), fleet.addWithHeap(4_096));
    able.forEach(worker -> worker.alive = false);
    fleet.runFor(5_000);
    for (int i = 0; i < 3; i++) {
      Model small = new Model(new WorkerInfo("small-" + i, TestCluster.HARNESS, 4, 32, 10), 1_000);
      small.verdict = NO_HEAP;
      fleet.workers.add(small);
    }
    RunStatus run = fleet.submit("a", 400);
    fleet.runFor(60_000);

    able.forEach(worker -> worker.alive = true);
    assertThat(fleet.finish(run).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void twoBrokenWorkersAreNotBelievedWhileTheSoundOnesRestart() {
    fleet.add(2, 1, 50).forEach(worker -> worker.verdict = endsAs(Ending.Kind.STOPPED));
    for (Model sound : fleet.add(2, 1, 50)) {
      sound.alive = false;
      fleet.scheduler.goodbye(sound.heartbeat(fleet.nowMillis));
    }
    RunStatus run = fleet.submit("a", 3);
    fleet.runFor(20_000);

    fleet.add(2, 1, 50);
    assertThat(fleet.finish(run).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aRunEndsIfItsOnlyWorkerWasOnceSetAside() {
    Model sound = fleet.addWithHeap(4_096);
    fleet.addWithHeap(32).verdict = NO_HEAP;
    fleet.finish(fleet.submit("a", 50));
    sound.alive = false;

    RunStatus ended = fleet.finish(fleet.submit("b", 5));

    assertThat(ended.state()).isEqualTo(State.ABANDONED);
    assertThat(ended.reason()).contains("exhausted");
  }

  @Test
  void aRecheckDoesNotWaitForAWorkerThatHandsItBack() {
    fleet.add(1, 1, 100);
    fleet.finish(fleet.state.submit("a", RunOptions.of(4, 0L, 0.0)));
    Model broken = fleet.add(1, 1, 3_600_000).get(0);
    RunStatus run = fleet.state.submit("a", RunOptions.of(3, 0L, 1.0));

    for (int i = 0; i < 20; i++) {
      fleet.runFor(1_000);
      if (!broken.holding().isEmpty()) {
        broken.drop(broken.holding());
        var problem = new Report.Problem(run.commitId(), false, "No space left on device");
        fleet.scheduler.reported(new Report(broken.info, List.of(), List.of(), List.of(problem)));
      }
    }

    assertThat(fleet.state.status(run.run()).outcome()).isEqualTo(Result.PASS);
  }

  @Test
  void aHandBackThatIsReportedAgainCountsOnce() {
    Model only = fleet.add(1, 1, 1_000).get(0);
    RunStatus run = fleet.submit("a", 5);
    fleet.runFor(500);
    only.drop(only.holding());
    var problem = new Report.Problem(run.commitId(), false, "No space left on device");
    Report report = new Report(only.info, List.of(), List.of(), List.of(problem));

    fleet.scheduler.reported(report);
    fleet.scheduler.reported(report);

    assertThat(fleet.finish(run).outcome()).isEqualTo(Result.PASS);
  }
}
