package dev.tidemark.coordinator.schedule;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Trials and new runners of tens of seconds, on 128 slots. All times here are simulated. */
class FullSizeRunsTest {
  private static final int SLOTS = 128;

  private final Map<String, Long> trialMillis = new HashMap<>();
  private FleetSimulation fleet;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    fleet = new FleetSimulation(folder);
    for (FleetSimulation.Model worker : fleet.add(SLOTS / 4, 4, 10_000)) {
      worker.millisByCommit = trialMillis;
      worker.startMillis = 20_000;
      worker.keepsOneRunner = true;
      worker.spread = 0.1;
    }
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  private RunStatus submit(String team, int trials, long millis) {
    String name = "p" + trialMillis.size();
    RunStatus run = fleet.state.submitAs(team, name, name, 0, RunOptions.of(trials, 0L, 0));
    trialMillis.put(run.commitId(), millis);
    return run;
  }

  private int starts() {
    return fleet.workers.stream().mapToInt(worker -> worker.starts).sum();
  }

  private long cores(RunStatus run) {
    return fleet.workers.stream()
        .flatMap(worker -> worker.endsAtMillis.keySet().stream())
        .filter(trial -> trial.id().commit().equals(run.commitId()))
        .count();
  }

  @Test
  void aNewLeaderLeavesTheWorkersWithTheirRuns() {
    List.of("a", "b", "c", "d").forEach(team -> submit(team, 10_000, 10_000));
    fleet.runFor(200_000);
    int before = starts();

    fleet.elect();
    fleet.runFor(60_000);

    assertThat(starts() - before).isLessThan(SLOTS / 8);
  }

  @Test
  void anUntimedRunHasFewSlotsAndTheBegunRunGetsThemBack() {
    RunStatus begun = submit("team", 3_000, 10_000);
    fleet.runFor(60_000);
    RunStatus dear = submit("team", 150, 150_000);

    for (int i = 0; i < 12; i++) {
      fleet.runFor(10_000);
      assertThat(cores(dear)).isLessThanOrEqualTo(SLOTS / 8);
    }
    assertThat(cores(dear)).isPositive();

    fleet.finish(begun);
    assertThat(fleet.nowMillis).isLessThan(330_000);
  }

  @Test
  void theFirstRunOfABurstMakesWayWhileItsRunnersStart() {
    RunStatus first = submit("a", 10_000, 60_000);
    fleet.runFor(2_000);
    assertThat(cores(first)).isEqualTo(SLOTS);

    RunStatus second = submit("b", 10_000, 60_000);
    fleet.runFor(3_000);

    assertThat(cores(first)).isBetween(SLOTS * 3L / 8, SLOTS * 5L / 8);
    assertThat(cores(first) + cores(second)).isEqualTo(SLOTS);
  }

  @Test
  void noTrialIsDroppedForATeamThatHasNoUseForItsSlot() {
    RunStatus narrow = submit("a", 2_000, 10_000);
    while (fleet.state.status(narrow.run()).saved() < 1_500) {
      fleet.runFor(1_000);
    }
    fleet.add(SLOTS / 4, 4, 10_000).forEach(worker -> worker.startMillis = 20_000);
    RunStatus untimed = submit("b", 100_000, 10_000);
    fleet.runFor(100);
    fleet.add(SLOTS / 2, 4, 10_000).forEach(worker -> worker.startMillis = 20_000);

    fleet.runFor(40_000);

    assertThat(cores(untimed)).isPositive();
    assertThat(fleet.workers).allMatch(worker -> worker.droppedUnderWay.size() <= 4);
  }

  @Test
  void aSlowSeedOnASoundWorkerTakesNoBusyCore() {
    fleet.workers.forEach(worker -> worker.factorOfSeed = seed -> seed % 100 == 7 ? 6 : 1);
    submit("a", 3_000, 10_000);

    fleet.runFor(240_000);

    assertThat(fleet.workers).allMatch(worker -> worker.droppedUnderWay.isEmpty());
  }

  @Test
  void theTimeLeftAllowsForSlowSeeds() {
    fleet.workers.forEach(worker -> worker.factorOfSeed = seed -> seed % 100 == 97 ? 10 : 1);
    RunStatus run = submit("a", 3_000, 10_000);
    while (fleet.state.status(run.run()).saved() < 2_990) {
      fleet.runFor(1_000);
    }
    long atMillis = fleet.nowMillis;
    double shownMillis =
        requireNonNull(
            fleet.scheduler.standing(Plan.numberOf(run.run())).orElseThrow().endsInMillis());

    fleet.finish(run);

    assertThat(fleet.nowMillis - atMillis).isGreaterThan(60_000);
    assertThat(shownMillis / (fleet.nowMillis - atMillis)).isBetween(0.7, 1.4);
  }

  @Test
  void anIdleWorkerKeepsItsRunnersUntilTheRunHasEnded() {
    fleet.workers.forEach(worker -> worker.factorOfSeed = seed -> seed == 150 ? 10 : 1);
    RunStatus run = submit("a", 200, 10_000);
    fleet.runFor(60_000);
    FleetSimulation.Model idle =
        fleet.workers.stream()
            .filter(worker -> worker.holding().isEmpty())
            .findFirst()
            .orElseThrow();
    assertThat(fleet.scheduler.heartbeat(idle.heartbeat(fleet.nowMillis)).keepRunners()).isTrue();

    fleet.finish(run);

    assertThat(fleet.scheduler.heartbeat(idle.heartbeat(fleet.nowMillis)).keepRunners()).isFalse();
  }
}
