package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each change of commit costs a slot a new runner. All times here are simulated. */
class ChangeOfCommitTest {
  private static final int START_MILLIS = 8_000;

  private final Map<String, Long> trialMillis = new HashMap<>();
  private FleetSimulation fleet;
  private int slots;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    fleet = new FleetSimulation(folder);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  private void add(int workers, int slotsEach) {
    slots = workers * slotsEach;
    for (FleetSimulation.Model worker : fleet.add(workers, slotsEach, 2_000)) {
      worker.millisByCommit = trialMillis;
      worker.startMillis = START_MILLIS;
      worker.keepsOneRunner = true;
    }
  }

  private RunStatus submit(String team, String pipeline, int trials, long millis) {
    RunStatus run =
        fleet.state.submitAs(
            team, pipeline, "c" + trialMillis.size(), 0, RunOptions.of(trials, 0L, 0));
    trialMillis.put(run.commitId(), millis);
    return run;
  }

  private double startsPerSlot() {
    return fleet.workers.stream().mapToDouble(worker -> worker.starts).sum() / slots;
  }

  private int saved(RunStatus run) {
    return fleet.state.status(run.run()).saved();
  }

  @ParameterizedTest
  @CsvSource({"8, 2, 3", "1, 1, 10"})
  void anOvertakenRunKeepsItsHalfOfTheWorkers(int workers, int slotsEach, int mostStarts) {
    add(workers, slotsEach);
    RunStatus large = submit("team", "p", 50_000, 2_000);
    fleet.runFor(20_000);
    RunStatus smaller = submit("team", "p", 10_000, 2_000);

    fleet.runFor(500_000);

    assertThat(startsPerSlot()).isLessThanOrEqualTo(mostStarts);
    assertThat((double) saved(large) / (saved(large) + saved(smaller))).isBetween(0.35, 0.6);
  }

  @Test
  void runsOfPipelinesThatCostNearlyTheSameGoInOrder() {
    add(8, 2);
    for (int i = 0; i < 4; i++) {
      fleet.finish(submit("team", "p" + i, 100, 2_000 - 40 * i));
    }
    double before = startsPerSlot();
    List<RunStatus> runs = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      runs.add(submit("team", "p" + i, 1_000, 2_000 - 40 * i));
    }

    fleet.finish(runs.get(0));

    assertThat(runs.stream().skip(1).mapToInt(this::saved).sum()).isLessThan(20);
    assertThat(startsPerSlot() - before).isLessThan(3);
  }

  @Test
  void twoTeamsTakeLongTurnsOnOneWorker() {
    add(1, 2);
    submit("one", "p", 50_000, 2_000);
    RunStatus other = submit("two", "q", 50_000, 2_000);

    fleet.runFor(500_000);

    assertThat(startsPerSlot()).isLessThanOrEqualTo(7);
    assertThat(saved(other)).isGreaterThan(150);
  }

  @ParameterizedTest
  @CsvSource({"true, 30, 70", "false, 160, 170"})
  void aSmallRunTakesFewSlotsWhileOthersHaveWork(boolean busy, int fewest, int most) {
    add(40, 4);
    RunStatus large = submit("other", "p", busy ? 100_000 : 1_000, 2_000);
    fleet.runFor(40_000);
    assertThat(fleet.state.status(large.run()).ended()).isNotEqualTo(busy);

    RunStatus small = fleet.finish(submit("team", "q", 200, 2_000));

    assertThat(
            fleet.workers.stream()
                    .filter(w -> w.begunByCommit.containsKey(small.commitId()))
                    .count()
                * 4)
        .isBetween((long) fewest, (long) most);
    assertThat(fleet.nowMillis - 40_000).isLessThan(3 * START_MILLIS);
  }

  @Test
  void theFirstTeamOfABurstStillHasCreditForASmallRun() {
    add(40, 4);
    submit("first", "p", 100_000, 2_000);
    fleet.runFor(500);
    for (int i = 0; i < 9; i++) {
      submit("team" + i, "p" + i, 100_000, 2_000);
    }
    fleet.runFor(29_500);

    fleet.finish(submit("first", "q", 200, 2_000));

    assertThat(fleet.nowMillis - 30_000).isLessThan(3 * START_MILLIS);
  }

  @Test
  void aTrialThatMovesAgainIsNoLoop() {
    add(4, 2);
    fleet.workers.forEach(worker -> worker.longStepMillis = 6_000);
    RunStatus run = submit("team", "p", 100, 60_000);

    fleet.runFor(10_000);

    assertThat(fleet.scheduler.standing(Plan.numberOf(run.run())).orElseThrow().waitsFor())
        .isNull();
  }
}
