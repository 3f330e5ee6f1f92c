package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.schedule.FleetSimulation.Model;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every warm runner has the same leak from another commit. All times are simulated. */
class CleanRecheckTest {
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
  @CsvSource({"1,1,0", "1,300,0", "2,8,0", "2,8,300", "20,300,0", "20,3000,0", "20,3000,300"})
  void aFailureThatTheLeakHidesFailsTheRun(int workers, int trials, int electionAtMillis) {
    for (Model worker : fleet.addWholeFleet(workers, 2, 100)) {
      worker.cleanVerdict = seed -> Stubs.fail(seed, FindingKind.LOST);
      worker.coldMillis = 2_000;
    }
    RunStatus run = fleet.submit("a", trials);
    if (electionAtMillis > 0) {
      fleet.runFor(electionAtMillis);
      fleet.elect();
    }

    assertThat(fleet.finish(run).outcome()).isEqualTo(RunStatus.Result.FAIL);
  }

  @Test
  void aFailureThatTheLeakCausesRaisesAnAlarm_andIsNotTheVerdict() {
    for (Model worker : fleet.add(4, 2, 100)) {
      worker.verdict = seed -> seed == 37 ? Stubs.fail(seed, FindingKind.LOST) : Stubs.pass(seed);
      worker.cleanVerdict = Stubs::pass;
    }

    RunStatus ended = fleet.finish(fleet.submit("a", 200));

    assertThat(ended.alarmCount()).isOne();
    assertThat(ended.passed()).isEqualTo(200);
    assertThat(ended.outcome()).isEqualTo(RunStatus.Result.FAIL);
  }

  @Test
  void aFailureThatRecursInTheOnlyWarmRunnerBarsAPass() {
    Model worker = fleet.addWholeFleet(1, 1, 100).get(0);
    worker.verdict = seed -> seed == 7 ? Stubs.fail(seed, FindingKind.LOST) : Stubs.pass(seed);
    worker.cleanVerdict = Stubs::pass;

    RunStatus ended = fleet.finish(fleet.submit("a", 20));

    assertThat(ended.outcome()).isEqualTo(RunStatus.Result.INCONCLUSIVE);
    assertThat(ended.reason()).contains("seed 7", "does not replay");
  }

  @Test
  void aLeakThatSparesTheRunsStartIsCaughtLater() {
    for (Model worker : fleet.add(4, 2, 100)) {
      worker.cleanVerdict =
          seed -> seed < 400 ? Stubs.pass(seed) : Stubs.fail(seed, FindingKind.LOST);
    }

    assertThat(fleet.finish(fleet.submit("a", 1_000)).outcome()).isEqualTo(RunStatus.Result.FAIL);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWorkerThatCouldNotRunTheCommitGetsNoRecheckWhileASoundOneCan(int place) {
    List<Model> workers = fleet.add(3, 1, 1_000);
    List<Long> tried = new ArrayList<>();
    workers.forEach(worker -> worker.verdict = seed -> Stubs.fail(seed, FindingKind.LOST));
    workers.get(place).trialMillis = 100;
    workers.get(place).verdict =
        seed -> {
          tried.add(seed);
          return Verdict.inconclusive(seed, "It ran out of memory");
        };

    assertThat(fleet.finish(fleet.state.submit("a", RunOptions.of(3, 0L, 1))).failed())
        .isEqualTo(3);
    assertThat(tried).isNotEmpty().doesNotHaveDuplicates();
  }

  @Test
  void fourColdJvmsLengthenNoTail() {
    for (Model worker : fleet.add(100, 4, 500)) {
      worker.cleanVerdict = Stubs::pass;
      worker.coldMillis = 6_000;
    }

    assertThat(fleet.finish(fleet.submit("a", 5_000)).outcome()).isEqualTo(RunStatus.Result.PASS);
    assertThat(fleet.nowMillis).isLessThan(6_250 + 1_500);
    assertThat(fleet.workers.stream().mapToInt(worker -> worker.cleanExecutions).sum())
        .isEqualTo(4);
  }

  @Test
  void aLeakThatGrowsWithTheRunnersAgeIsCaught() {
    for (Model worker : fleet.add(20, 2, 100)) {
      worker.verdict =
          seed -> fleet.executions() < 600 ? Stubs.pass(seed) : Stubs.pass(seed, "aged");
      worker.cleanVerdict = Stubs::pass;
    }

    assertThat(fleet.finish(fleet.submit("a", 1_000)).alarmCount()).isPositive();
  }
}
