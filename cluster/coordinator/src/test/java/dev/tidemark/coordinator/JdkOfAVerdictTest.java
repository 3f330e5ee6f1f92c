package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JdkOfAVerdictTest {
  @Test
  void eachSeedKeepsThatOfItsFirstExecution(@TempDir Path folder) throws Exception {
    List<SavedVerdict> all =
        List.of(
            new SavedVerdict(Stubs.pass(0), true, List.of(), 17),
            new SavedVerdict(Stubs.fail(1, FindingKind.LOST), true, List.of(), 25),
            new SavedVerdict(Stubs.pass(2), true, List.of(), null));
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      cluster.start(cluster.config(cluster.members.get(0).id()));
      ClusterClient client = cluster.client();
      client.requireUpgraded();
      ClusterClient worker =
          cluster.own(new ClusterClient(cluster.file(ClusterSetup.WORKER), Duration.ofMinutes(1)));
      RunStatus run =
          client.submit("risk", "a", TestCluster.HARNESS, "{}", List.of(), RunOptions.of(4, 0L, 1));

      for (SavedVerdict each : all) {
        report(worker, run, each.verdict(), 1, each.jdk());
        report(worker, run, each.verdict(), 2, 21);

        assertThat(client.verdict(run.run(), each.verdict().seed())).isEqualTo(each);
      }
    }
  }

  private static void report(
      ClusterClient client, RunStatus run, Verdict verdict, int worker, @Nullable Integer jdk) {
    var result =
        new Report.Result(run.commitId(), verdict, worker, 5, null, false, false, false, jdk);
    var info = new WorkerInfo("worker-" + worker, TestCluster.HARNESS, 1);
    client.report(new Report(info, List.of(result), List.of(), List.of()));
  }
}
