package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AlarmsEventTest {
  private static final String EVENT = "They part at event 7.";

  @Test
  void itIsNamedThoughTheRecheckThatLocatedItWasWithheld(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1).startAll()) {
      ClusterClient client = cluster.client();
      client.requireUpgraded();
      ClusterClient workers = cluster.client(ClusterSetup.WORKER);
      RunStatus run =
          client.submit("risk", "a", TestCluster.HARNESS, "{}", List.of(), RunOptions.of(2, 0L, 1));
      Verdict failure = Stubs.fail(0, FindingKind.LOST);

      assertThat(report(workers, run, 1, Stubs.pass(0), null)).isEqualTo(Receipt.Fate.SAVED);
      assertThat(report(workers, run, 3, Stubs.pass(1), null)).isEqualTo(Receipt.Fate.SAVED);
      assertThat(report(workers, run, 2, failure, EVENT)).isEqualTo(Receipt.Fate.UNCONFIRMED);
      assertThat(report(workers, run, 3, failure, null)).isEqualTo(Receipt.Fate.BESIDE);
      assertThat(report(workers, run, 2, Stubs.pass(1, "other"), null))
          .isEqualTo(Receipt.Fate.BESIDE);

      assertThat(TestCluster.awaitEnd(client, run).alarms())
          .map(alarm -> alarm.message().contains(EVENT))
          .containsExactly(true, false);
    }
  }

  private static Receipt.Fate report(
      ClusterClient client, RunStatus run, int worker, Verdict verdict, @Nullable String event) {
    var result =
        new Report.Result(run.commitId(), verdict, worker, 5, event, false, false, true, null);
    var info = new WorkerInfo("worker-" + worker, TestCluster.HARNESS, 1);
    return client.report(new Report(info, List.of(result), List.of(), List.of())).fates().get(0);
  }
}
