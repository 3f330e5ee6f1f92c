package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What lets coordinators of two releases share a log. The fault suite runs real old ones. */
@Timeout(300)
class UpgradeTest {
  @TempDir Path folder;

  /** An older replica would skip a new field, and so come to another state than the leader's. */
  @Test
  void aReleasedCommandKeepsItsFields() {
    assertThat(
            Stream.of(Command.class.getAnnotation(JsonSubTypes.class).value())
                .map(type -> type.name() + fields(type.value())))
        .contains(
            "submit-1[submission, epoch, nowMillis]",
            "rebind-1[submit]",
            "save-1[executions, cells, loaded, milestones, nowMillis]",
            "explain-1[commit, account]",
            "stop-1[run, state, reason, nowMillis]",
            "tick-1[elapsedMillis, retentionMillis]",
            "keep-harness-1[harness, epoch]",
            "agree-1[words]",
            "agree-2[agree]",
            "submit-2[submit, sliceBytes]",
            "count-1[run, sliceBytes, nowMillis]",
            "fleet-1[fleet]",
            "configure-1[settings]",
            "permit-stop-1[permits]",
            "retain-1[retention]",
            "complete-harness-1[keep, partialSha256]",
            "version-1[version]",
            "deploy-1[request, nowMillis]");
    // The leader leaves the JDK out until every member can read it.
    assertThat(String.join(" ", fields(Command.Execution.class)))
        .isEqualTo(
            "commit seed verdict coverage worker process wallMillis confirmed alone difference"
                + " locating jdk");
  }

  private static List<String> fields(Class<?> type) {
    return Stream.of(type.getRecordComponents()).map(RecordComponent::getName).toList();
  }

  @Test
  void aRefusedCommitGivesUpItsLabelAlsoAfterItsLeaderIsLost() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll()) {
      ClusterClient client = cluster.client();
      StubWorker worker = cluster.worker("worker", 1);
      RunStatus first = submit(client, 1);
      worker.refuse(first, "It does not load");
      TestCluster.awaitEnd(client, first);
      RunStatus second = submit(client, 2);
      worker.refuse(second, "Nor does this");
      TestCluster.awaitEnd(client, second);

      cluster.stop(cluster.leader());

      assertThat(submit(client, 3).commitId()).isNotEqualTo(second.commitId());
    }
  }

  @Test
  void aLaterWorkersVerdictIsPutOffAndNotRefused() throws Exception {
    Map<String, Object> verdict = Map.of("findings", List.of(Map.of("kind", "not-yet-known")));
    Call report = Call.post("/v1/reports", Map.of("results", List.of(Map.of("verdict", verdict))));
    try (TestCluster cluster = new TestCluster(folder, 1).startAll();
        Failover worker = new Failover(cluster.file(ClusterSetup.WORKER), Duration.ZERO)) {
      assertThatThrownBy(() -> worker.once(worker.leader(), report))
          .isInstanceOfSatisfying(
              ApiException.class, e -> assertThat(e.code()).isEqualTo(ApiError.Code.UNAVAILABLE))
          .hasMessageContaining("'not-yet-known'");
    }
  }

  private RunStatus submit(ClusterClient client, int variant) throws IOException {
    Path jar = Stubs.jar(folder.resolve("job.jar"), 1, 10, 1, variant, 0);
    return client.submit(
        "risk", "abc", TestCluster.HARNESS, "{}", List.of(jar), RunOptions.of(1, 0L, 0));
  }
}
