package dev.tidemark.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.http.Transport;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Tls;
import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Shortcuts;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One coordinator through real sockets: rights, limits, jars and the sharing of them. */
@Timeout(300)
class SingleNodeTest {
  private static final RunOptions ONE = RunOptions.of(1, 0L, 0);

  @TempDir Path folder;
  private TestCluster cluster;
  private ClusterClient client;
  private String id;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(folder, 1).startAll();
    client = cluster.client();
    id = cluster.leader();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private RunStatus submit(ClusterClient by, String label, Path... jars) {
    return by.submit("risk", label, TestCluster.HARNESS, "{}", List.of(jars), ONE);
  }

  private Answer send(String file, Call call) throws IOException {
    ClusterFile as = cluster.file(file == null ? ClusterSetup.READER : file);
    SSLContext tls = Tls.context(as.identity(), List.of(as.authority()));
    try (Transport transport = new Transport(tls, file == null ? null : as.token(), url -> {})) {
      return transport.send(cluster.members.get(0).url(), call);
    }
  }

  private List<String> storedChunks() {
    try {
      return Folders.list(cluster.data(id).resolve("chunks")).stream()
          .filter(Files::isRegularFile)
          .map(Path::toString)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aRunWithNoChosenSeedBeginsAtOneWithoutShortcuts() throws IOException {
    List<Path> jars = List.of(Stubs.jar(folder.resolve("a.jar"), 2, 100, 1, 0, 0));
    RunOptions any = RunOptions.of(1, null, 0);
    List<RunStatus> runs =
        IntStream.range(0, 16)
            .mapToObj(
                i ->
                    client.submit(
                        "risk", "c" + i % 8, TestCluster.HARNESS, "[" + i % 8 + "]", jars, any))
            .toList();

    assertThat(runs).noneMatch(run -> Shortcuts.takenBy(run.firstSeed()));
    assertThat(runs.stream().map(RunStatus::firstSeed).distinct()).hasSize(8);
    assertThat(runs.stream().map(RunStatus::run).distinct()).hasSize(8);
  }

  @Test
  void eachCredentialOpensOnlyItsOwnDoors() throws IOException {
    assertThat(send(null, Call.get("/health/ready")).status()).isEqualTo(200);
    assertThat(send(null, Call.get("/v1/runs")).status()).isEqualTo(401);
    assertThat(send(ClusterSetup.READER, Call.get("/v1/runs")).status()).isEqualTo(200);
    assertThat(send(ClusterSetup.READER, Call.post("/v1/runs", Map.of())).status()).isEqualTo(403);
    assertThat(send(ClusterSetup.CLIENT, Call.post("/v1/reports", Map.of())).status())
        .isEqualTo(403);
    assertThat(send(ClusterSetup.CLIENT, Call.get("/v1/backup")).status()).isEqualTo(403);
    assertThat(send(ClusterSetup.WORKER, Call.get("/v1/runs")).status()).isEqualTo(403);
    assertThat(send(ClusterSetup.WORKER, Call.post("/v1/replica/demands", Map.of())).status())
        .isEqualTo(403);
    assertThat(new String(send(ClusterSetup.READER, Call.get("/metrics")).body(), UTF_8))
        .contains(
            "tidemark_verdicts_saved_total",
            "tidemark_chunks_sent_bytes_total",
            "tidemark_ready 1");
  }

  @Test
  void aWorkerLearnsWhichCommitOfAPipelinePassedLast() throws IOException {
    Path jar = Stubs.jar(folder.resolve("a.jar"), Map.of("A.class", "a"));
    StubWorker worker = cluster.worker("a", 1);
    worker.report(submit(client, "old", jar), Stubs.pass(0));
    RunStatus newest = submit(client, "new", jar);
    worker.report(newest, Stubs.pass(0));
    submit(client, "unfinished", jar);

    assertThat(cluster.client(ClusterSetup.WORKER).recentCommits().passed())
        .containsExactly(newest.commitId());
  }

  @Test
  void theFileOfAnotherClusterIsRefusedAtOnce() throws IOException {
    ClusterSetup.create(folder.resolve("other"), cluster.members);
    assertThatThrownBy(() -> cluster.client("other/client.yaml").pipelines())
        .hasMessageContaining("another cluster");
  }

  @Test
  void malformedRequestsAreRefusedAndTheNodeGoesOn() throws IOException {
    RunStatus run = submit(client, "abc");
    for (String path :
        List.of("/v1/reports", "/v1/leases", "/v1/heartbeats", "/v1/chunks/sources")) {
      for (Object body : List.of(Map.of(), List.of(), "text")) {
        assertThat(send(ClusterSetup.WORKER, Call.post(path, body)).status())
            .as(path + body)
            .isEqualTo(400);
      }
    }
    assertThat(send(ClusterSetup.CLIENT, Call.post("/v1/runs", Map.of())).status()).isEqualTo(400);
    assertThat(
            send(ClusterSetup.CLIENT, Call.put("/v1/chunks/" + Stubs.digest("", 0), new byte[9]))
                .status())
        .isEqualTo(400);
    assertThat(storedChunks()).isEmpty();
    assertThatThrownBy(() -> client.status("r9-000000")).hasMessageContaining("no run");
    assertThatThrownBy(
            () ->
                client.submit("risk", null, "h", "{}", List.of(), RunOptions.of(1_000_001, 0L, 0)))
        .hasMessageContaining("the limit is 1,000,000");
    Verdict bare =
        new Verdict(
            0,
            Outcome.PASS,
            null,
            null,
            Checks.all(Outcome.PASS),
            List.of(),
            null,
            List.of(),
            List.of());
    StubWorker worker = cluster.worker("a", 1);
    assertThatThrownBy(() -> worker.report(run, bare)).hasMessageContaining("SHA-256");
    assertThat(worker.report(run, Stubs.pass(0))).isEqualTo(Receipt.Fate.SAVED);
  }

  @Test
  void aRebuiltJarIsTheSameCommitAndAChangedClassAddsOneChunk() throws IOException {
    RunStatus first =
        submit(client, "abc", Stubs.jar(folder.resolve("a.jar"), 2_000, 3_000, 1, 0, 0));
    int chunks = storedChunks().size();
    Path rebuilt = Stubs.jar(folder.resolve("b.jar"), 2_000, 3_000, 1, 0, 1_700_000_000_000L);
    assertThat(submit(client, "abc", rebuilt).run()).isEqualTo(first.run());
    submit(
        client, "def", Stubs.jar(folder.resolve("c.jar"), 2_000, 3_000, 1, 1, 1_800_000_000_000L));
    assertThat(chunks).isGreaterThan(5);
    assertThat(storedChunks()).hasSize(chunks + 1);
  }

  @Test
  void workersPassAJarAmongThemselvesEvenWhenItsFirstHolderIsGone() throws IOException {
    Path jar = Stubs.jar(folder.resolve("a.jar"), 400, 10_000, 1, 0, 0);
    Commit commit = client.commit(submit(client, "abc", jar).commitId());
    ClusterClient worker = cluster.client(ClusterSetup.WORKER);
    try (JarCache gone = JarCache.forWorker(folder.resolve("gone"), worker, "gone", 0)) {
      gone.fetch(commit);
    }
    List<Long> sizes =
        Threads.map(
            "fetch",
            12,
            IntStream.range(0, 12).boxed().toList(),
            i -> {
              try {
                return Files.size(
                    cluster
                        .own(JarCache.forWorker(folder.resolve("w" + i), worker, "w" + i, 0))
                        .fetch(commit)
                        .get(0));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    assertThat(sizes).allMatch(size -> size > 4_000_000);
    assertThat(client.coordinators().values().iterator().next().chunkBytesSent())
        .isLessThan(5 * Files.size(jar));
  }

  @Test
  void aWorkerRehearsesFetchingWithoutTheClusterUntilItHasRealWork() throws IOException {
    Path jar = Stubs.jar(folder.resolve("a.jar"), 10, 10_000, 1, 0, 0);
    Path data = folder.resolve("w");
    JarCache cache =
        cluster.own(JarCache.forWorker(data, cluster.client(ClusterSetup.WORKER), "w", 0));

    assertThat(cache.rehearse(jar)).isGreaterThan(10 * Files.size(jar));
    assertThat(client.coordinators().values().iterator().next().chunkBytesSent()).isZero();
    assertThat(data.resolve("jars")).isEmptyDirectory();

    cache.fetch(client.commit(submit(client, "abc", jar).commitId()));
    assertThat(cache.rehearse(jar)).isZero();
  }

  @Test
  void expiryAndACutUploadLeaveNoChunkBehind() throws IOException {
    cluster.stop(id);
    cluster.config(id).withRetentionDays(1e-5).write(ClusterSetup.coordinatorFile(folder, id));
    cluster.start(id);
    RunStatus run = submit(client, "abc", Stubs.jar(folder.resolve("a.jar"), 10, 1_000, 1, 0, 0));
    assertThat(
            send(
                    ClusterSetup.CLIENT,
                    Call.put("/v1/chunks/" + Digests.of(new byte[9]), new byte[9]))
                .ok())
        .isTrue();
    cluster.worker("a", 1).report(run, Stubs.pass(0));
    TestCluster.await(() -> Optional.of(storedChunks()).filter(List::isEmpty));
    assertThatThrownBy(() -> client.status(run.run())).hasMessageContaining("expired");
  }

  @Test
  void aRefusalEndsTheRunAndARestartKeepsIt() {
    RunStatus run = submit(client, "abc");
    cluster.worker("a", 1).refuse(run, "No class Job");
    RunStatus ended = TestCluster.awaitEnd(client, run);
    assertThat(ended.state()).isEqualTo(RunStatus.State.REFUSED);
    cluster.stop(id);
    cluster.start(id);
    assertThat(client.status(run.run())).isEqualTo(ended);
  }

  @Test
  void aLabelWhoseCommitWasOnlyRefusedPassesToTheMendedContent() throws IOException {
    Path broken = Stubs.jar(folder.resolve("broken.jar"), 10, 1_000, 1, 0, 0);
    Path mended = Stubs.jar(folder.resolve("mended.jar"), 10, 1_000, 2, 0, 0);
    StubWorker worker = cluster.worker("a", 1);
    RunStatus refused = null;
    // Back and forth, so that a commit which gave the label up takes it again.
    for (Path jar : List.of(broken, mended, broken)) {
      refused = submit(client, "abc", jar);
      worker.refuse(refused, "No class Job");
      assertThat(TestCluster.awaitEnd(client, refused).state()).isEqualTo(RunStatus.State.REFUSED);
    }

    RunStatus run = submit(client, "abc", mended);

    assertThat(worker.report(refused, Stubs.pass(0))).isEqualTo(Receipt.Fate.UNWANTED);
    assertThat(worker.report(run, Stubs.pass(0))).isEqualTo(Receipt.Fate.SAVED);
    assertThat(client.status(refused.run()).state()).isEqualTo(RunStatus.State.REFUSED);
    assertThatThrownBy(() -> submit(client, "abc", broken)).hasMessageContaining("other jars");
  }

  @Test
  void aRefusedCommitThatHasAVerdictKeepsItsLabel() throws IOException {
    RunStatus run = submit(client, "abc");
    StubWorker worker = cluster.worker("a", 1);
    worker.refuse(run, "No class Job");
    TestCluster.awaitEnd(client, run);
    worker.report(run, Stubs.pass(0));

    Path other = Stubs.jar(folder.resolve("other.jar"), 10, 1_000, 1, 0, 0);
    assertThatThrownBy(() -> submit(client, "abc", other)).hasMessageContaining("other jars");
  }

  @Test
  void aFailingDiskTakesTheNodeOutWithAMessage() throws IOException {
    cluster.stop(id);
    Coordinator node = cluster.start(id);
    cluster.leader();
    Folders.delete(cluster.data(id).resolve("chunks").resolve("incoming"));
    ClusterClient impatient =
        cluster.own(new ClusterClient(cluster.file(ClusterSetup.CLIENT), Duration.ZERO));
    Path jar = Stubs.jar(folder.resolve("a.jar"), 10, 1_000, 1, 0, 0);
    assertThatThrownBy(() -> submit(impatient, "abc", jar)).isInstanceOf(ApiException.class);
    assertThat(node.failure().join()).contains("takes itself out");
  }
}
