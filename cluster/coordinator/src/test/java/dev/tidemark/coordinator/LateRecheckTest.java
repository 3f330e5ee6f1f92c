package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.WorkerInfo;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateRecheckTest {
  @Test
  void aWarmRunnersCopyAfterACancelDoesNotSpareTheNextRunItsCleanRecheck(@TempDir Path folder)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      ClusterClient client = cluster.client();
      client.requireUpgraded();
      ClusterClient workers = cluster.client(ClusterSetup.WORKER);
      RunStatus first = submit(client);
      reportFromAWarmRunner(workers, first, 1);
      client.cancel(first.run());
      reportFromAWarmRunner(workers, first, 2);

      assertThat(submit(client).state()).isEqualTo(RunStatus.State.RUNNING);
    }
  }

  private static RunStatus submit(ClusterClient client) {
    return client.submit(
        "risk", "a", TestCluster.HARNESS, "{}", List.of(), RunOptions.of(1, 0L, 1));
  }

  private static void reportFromAWarmRunner(ClusterClient client, RunStatus run, int worker) {
    var result =
        new Report.Result(run.commitId(), Stubs.pass(0), worker, 5, null, false, true, true, null);
    var info = new WorkerInfo("worker-" + worker, TestCluster.HARNESS, 1);
    client.report(new Report(info, List.of(result), List.of(), List.of()));
  }
}
