package dev.tidemark.coordinator.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.Stubs;
import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.schedule.FleetSimulation.Model;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.WorkerInfo;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run of one trial a core, on runners that have warmed up. All times are simulated. */
class ShortRunTest {
  private static final int TRIAL_MILLIS = 3_000;
  private static final int COLD_MILLIS = 5_000;
  private static final int DEAR_MILLIS = 3 * TRIAL_MILLIS;

  private FleetSimulation fleet;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    fleet = new FleetSimulation(folder);
  }

  @AfterEach
  void close() {
    fleet.close();
  }

  private void addEightWorkersOn(int machines) {
    for (int i = 0; i < 8; i++) {
      String machine = "machine-" + i * machines / 8;
      var info = new WorkerInfo("worker-" + i, TestCluster.HARNESS, 4, 512, 10, i, machine);
      Model worker = new Model(info, TRIAL_MILLIS);
      worker.costlyFactor = 3;
      worker.cleanVerdict = Stubs::pass;
      worker.coldMillis = COLD_MILLIS;
      fleet.workers.add(worker);
    }
    fleet.runFor(5_000);
  }

  private long millisToPass() {
    long startMillis = fleet.nowMillis;
    RunStatus run = fleet.state.submit("a", RunOptions.of(32, 0L, 0.01));
    assertThat(fleet.finish(run).outcome()).isEqualTo(RunStatus.Result.PASS);
    return fleet.nowMillis - startMillis;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void theRecheckRunsBesideTheFirstExecution_thoughWorkersShareMachines(int machines) {
    addEightWorkersOn(machines);

    assertThat(millisToPass()).isLessThan(COLD_MILLIS + DEAR_MILLIS + 500);
    assertThat(fleet.executions()).isEqualTo(33);
  }
}
