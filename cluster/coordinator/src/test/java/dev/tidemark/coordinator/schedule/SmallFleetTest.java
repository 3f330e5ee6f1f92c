package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.schedule.FleetSimulation.Model;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four teams submit eight runs at once, to one worker of three slots. All times are simulated. */
class SmallFleetTest {
  private static final int START_MILLIS = 15_000;
  private static final int SLOTS = 3;

  private final Map<String, Long> trialMillis = new HashMap<>();
  private final Map<String, Long> lastServedMillis = new HashMap<>();
  private final List<RunStatus> unfinished = new ArrayList<>();
  private long longestPauseMillis;

  @ParameterizedTest
  @CsvSource({"48", "96"})
  void aRunThatHasBegunIsNotLeftForLaterOnes(int trials, @TempDir Path folder) throws IOException {
    try (FleetSimulation fleet = new FleetSimulation(folder)) {
      for (Model worker : fleet.addWholeFleet(1, SLOTS, 0)) {
        worker.millisByCommit = trialMillis;
        worker.startMillis = START_MILLIS;
        worker.keepsOneRunner = true;
      }
      SplittableRandom random = new SplittableRandom(trials);
      for (int commit = 0; commit < 2; commit++) {
        for (int pipeline = 0; pipeline < 8; pipeline++) {
          RunStatus run =
              fleet.state.submitAs(
                  "team-" + pipeline / 2,
                  "p" + pipeline,
                  "c" + commit,
                  0,
                  RunOptions.of(trials, 0L, 0.01));
          trialMillis.put(run.commitId(), random.nextLong(1_000, 4_000));
          unfinished.add(run);
        }
        while (!unfinished.isEmpty()) {
          watchForASecond(fleet);
        }
      }
      assertThat(longestPauseMillis).isLessThan(2 * START_MILLIS);
      assertThat(fleet.workers.get(0).starts / SLOTS).as("for 16 runs").isLessThan(32);
    }
  }

  private void watchForASecond(FleetSimulation fleet) {
    fleet.runFor(1_000);
    Set<String> served =
        fleet.workers.stream()
            .flatMap(worker -> worker.endsAtMillis.keySet().stream())
            .map(trial -> trial.id().commit())
            .collect(Collectors.toSet());
    served.forEach(commit -> lastServedMillis.put(commit, fleet.nowMillis));
    unfinished.removeIf(run -> !fleet.state.queries.run(run.run()).running());
    for (RunStatus run : unfinished) {
      if (fleet.state.queries.run(run.run()).saved() <= SLOTS) {
        // It has only sent a trial ahead, on a slot that another run's end left free.
        continue;
      }
      long sinceMillis = lastServedMillis.getOrDefault(run.commitId(), fleet.nowMillis);
      longestPauseMillis = Math.max(longestPauseMillis, fleet.nowMillis - sinceMillis);
    }
  }
}
