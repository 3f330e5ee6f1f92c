package dev.tidemark.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class TeamMetricsTest {
  private static final String LINE = "{harness=\"harness-1\",team=\"default\"}";

  @TempDir Path folder;
  private TestCluster cluster;
  private ClusterClient client;
  private Failover reader;
  private Path jar;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(folder, 1).startAll();
    client = cluster.client();
    reader = cluster.own(new Failover(cluster.file(ClusterSetup.READER), Duration.ofMinutes(1)));
    jar = Stubs.jar(folder.resolve("a.jar"), Map.of("A.class", "a"));
    cluster.leader();
    scrape();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private Map<String, Double> scrape() {
    return new String(reader.call(Call.get("/metrics")).body(), UTF_8)
        .lines()
        .filter(line -> line.startsWith("tidemark_"))
        .map(line -> line.split(" "))
        .collect(Collectors.toMap(words -> words[0], words -> Double.valueOf(words[1])));
  }

  private RunStatus submit(String label, String harness) {
    return client.submit("risk", label, harness, "{}", List.of(jar), RunOptions.of(1, 0L, 0));
  }

  @Test
  void eachHarnessHasItsOwnQueue() {
    submit("new", TestCluster.HARNESS);
    RunStatus old = submit("old", "harness-0");
    String oldQueue = "tidemark_team_queued_core_seconds{harness=\"harness-0\",team=\"default\"}";

    Map<String, Double> both = scrape();
    assertThat(both).containsEntry("tidemark_team_waiting_runs" + LINE, 1.0);
    assertThat(both.get(oldQueue))
        .isPositive()
        .isLessThan(both.get("tidemark_queued_core_seconds"));

    client.cancel(old.run());
    assertThat(scrape()).doesNotContainKey(oldQueue).containsKey("tidemark_team_runs" + LINE);
  }

  @Test
  void aSlotThatOpensItsJobIsBusyAndLosesTime() {
    RunStatus run = submit("a", TestCluster.HARNESS);
    Heartbeat opening =
        new Heartbeat(
            new WorkerInfo("a", TestCluster.HARNESS, 4),
            List.of(new Heartbeat.Running(new TrialId(run.commitId(), 0), 0)),
            List.of());
    ClusterClient worker = cluster.client(ClusterSetup.WORKER);
    worker.heartbeat(opening);
    worker.heartbeat(opening);
    assertThat(scrape()).containsEntry("tidemark_team_new_runner_seconds_total" + LINE, 2.0);

    // A slow machine may let the worker go silent between its heartbeat and the scrape.
    Map<String, Double> busy =
        TestCluster.await(
            () -> {
              worker.heartbeat(opening);
              return Optional.of(scrape())
                  .filter(all -> all.containsKey("tidemark_slots{harness=\"harness-1\"}"));
            });
    assertThat(busy)
        .containsEntry("tidemark_slots{harness=\"harness-1\"}", 4.0)
        .containsEntry("tidemark_team_busy_slots" + LINE, 1.0)
        .containsEntry("tidemark_team_waiting_runs" + LINE, 0.0);
  }

  @Test
  void eachVerdictIsTimedOnceAndACancelledRunNever() {
    RunStatus run = submit("a", TestCluster.HARNESS);
    StubWorker worker = cluster.worker("a", 1);
    worker.report(run, Stubs.pass(0));
    TestCluster.awaitEnd(client, run);
    submit("a", TestCluster.HARNESS);
    submit("shares-its-verdicts", TestCluster.HARNESS);
    client.cancel(
        client
            .submit("other", "b", TestCluster.HARNESS, "[]", List.of(jar), RunOptions.of(1, 0L, 0))
            .run());

    assertThat(scrape())
        .containsEntry("tidemark_team_verdict_seconds_count" + LINE, 2.0)
        .containsEntry("tidemark_team_new_runners_total" + LINE, 1.0);
  }
}
