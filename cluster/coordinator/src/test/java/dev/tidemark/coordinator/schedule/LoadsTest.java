package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadsTest {
  private static final WorkerInfo WORKER = new WorkerInfo("a", TestCluster.HARNESS, 1);

  @Test
  void onlyARunnersFirstTrialOfTheRunLosesTime_thoughTheRunnerHadWarmedUp(@TempDir Path folder)
      throws IOException {
    try (FleetSimulation fleet = new FleetSimulation(folder)) {
      String commit = fleet.submit("a", 10).commitId();

      assertThat(after(fleet, new TrialId(commit, 1), 7)).isEqualTo(new Loads.Starts(1, 2_000));
      assertThat(after(fleet, new TrialId(commit, 2), 7)).isEqualTo(new Loads.Starts(1, 2_000));
      assertThat(after(fleet, new TrialId(commit, 3), 8)).isEqualTo(new Loads.Starts(2, 4_000));
    }
  }

  /** The trial makes no step for two heartbeats, and its runner says that it is shared. */
  private static Loads.Starts after(FleetSimulation fleet, TrialId trial, int runner) {
    var beat = new Heartbeat(WORKER, List.of(new Heartbeat.Running(trial, 0)), List.of());
    fleet.scheduler.heartbeat(beat);
    fleet.scheduler.heartbeat(beat);
    var result =
        new Report.Result(
            trial.commit(), Stubs.pass(trial.seed()), runner, 3_000, null, false, true, true, null);
    fleet.scheduler.reported(new Report(WORKER, List.of(result), List.of(), List.of()));
    return List.copyOf(fleet.scheduler.loads().starts().values()).get(0);
  }
}
