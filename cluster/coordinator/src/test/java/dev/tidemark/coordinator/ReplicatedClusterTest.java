package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Policy;
import dev.tidemark.protocol.client.Administration;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.jar.ChunkStore;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.jar.SplitJar;
import dev.tidemark.protocol.message.Commit;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three coordinators through their client, while nodes stop and lose their disks. */
@Timeout(300)
class ReplicatedClusterTest {
  @TempDir Path folder;

  private static RunStatus submit(ClusterClient client, Path jar, int trials) {
    return client.submit(
        "risk", "abc", TestCluster.HARNESS, "{}", List.of(jar), RunOptions.of(trials, 0L, 0.01));
  }

  private static List<Verdict> verdicts(ClusterClient client, RunStatus run) {
    List<Verdict> all = new ArrayList<>();
    client.verdicts(run.run(), saved -> all.add(saved.verdict()));
    return all;
  }

  private static List<Verdict> passes(int count) {
    return LongStream.range(0, count).mapToObj(Stubs::pass).toList();
  }

  private Path jar() throws IOException {
    return Stubs.jar(folder.resolve("job.jar"), 300, 10_000, 1, 0, 0);
  }

  private void assertJarCanBeFetched(ClusterClient client, RunStatus run) throws IOException {
    Commit commit = client.commit(run.commitId());
    try (JarCache cache = JarCache.forClient(Files.createTempDirectory(folder, "cache"), client);
        SplitJar fetched = SplitJar.open(cache.fetch(commit).get(0))) {
      assertThat(fetched.jar()).isEqualTo(commit.jars().get(0));
    }
  }

  @Test
  void aRunWhoseLeaderStopsStillEndsWithEveryVerdictAndAWipedNodeHeals() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll()) {
      ClusterClient client = cluster.client();
      RunStatus run = submit(client, jar(), 5_000);
      CompletableFuture<Boolean> leaderStopped = new CompletableFuture<>();
      LongFunction<Verdict> trial =
          seed -> seed < 2_000 || leaderStopped.join() ? Stubs.pass(seed) : null;
      List<StubWorker> workers =
          List.of(cluster.worker("a", 2).start(trial), cluster.worker("b", 2).start(trial));
      int saved =
          TestCluster.await(
              () -> Optional.of(client.status(run.run()).saved()).filter(n -> n >= 500));

      String leader = cluster.leader();
      cluster.stop(leader);
      assertThat(cluster.client().status(run.run()).saved()).isGreaterThanOrEqualTo(saved);
      leaderStopped.complete(true);
      RunStatus ended = TestCluster.awaitEnd(client, run);
      for (StubWorker worker : workers) {
        worker.close();
      }

      assertThat(ended.outcome()).isEqualTo(RunStatus.Result.PASS);
      assertThat(ended.rechecksDone()).isEqualTo(50);
      assertThat(ended.coverage()).isEqualTo(Map.of("route/late", 2_500, "route/on-time", 5_000));
      assertJarCanBeFetched(client, run);

      Folders.delete(cluster.data(leader));
      cluster.start(leader);
      cluster.awaitReady(leader);
      assertThat(new ChunkStore(cluster.data(leader).resolve("chunks"), false).digests())
          .containsExactlyInAnyOrderElementsOf(Jar.digests(client.commit(run.commitId()).jars()));
      cluster.stop(cluster.leader());
      assertThat(verdicts(cluster.client(), run)).isEqualTo(passes(5_000));
    }
  }

  @Test
  void aChunkThatRotsOnTheLeaderIsNeverServedAndIsHealed() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll()) {
      ClusterClient client = cluster.client();
      RunStatus run = submit(client, jar(), 1);
      String sha256 = Jar.digests(client.commit(run.commitId()).jars()).get(0);
      Path chunk = cluster.data(cluster.leader()).resolve("chunks").resolve(sha256);
      Files.writeString(chunk, "rot");

      assertJarCanBeFetched(client, run);
      assertThat(Digests.of(Files.readAllBytes(chunk))).isEqualTo(sha256);
    }
  }

  @Test
  void aReplacedMemberAndARestoredBackupBothHoldEveryVerdictAndJar() throws Exception {
    Path backup = folder.resolve("backup.zip");
    RunStatus run;
    try (TestCluster cluster = new TestCluster(folder.resolve("first"), 3).startAll()) {
      run = submit(cluster.client(), jar(), 100);
      try (StubWorker worker = cluster.worker("a", 2)) {
        worker.start(Stubs::pass);
        TestCluster.awaitEnd(cluster.client(), run);
      }
      Member free = ClusterSetup.loopbackMembers(1).get(0);
      Member joiner = new Member("fresh", free.host(), free.apiPort(), free.raftPort());
      ClusterSetup.addCoordinator(
          cluster.folder,
          joiner,
          cluster.members,
          Policy.of(cluster.config(cluster.members.get(0).id())));
      Administration admin = cluster.client(ClusterSetup.ADMIN).administration();
      assertThatThrownBy(() -> admin.add(joiner)).hasMessageContaining("start it first");
      admin.remove("typo");
      assertThat(admin.members()).containsExactlyInAnyOrderElementsOf(cluster.members);
      cluster.start("fresh");
      String old = cluster.leader();
      admin.replace(old, joiner);

      NodeStatus fresh = cluster.client().coordinators().get(joiner.url());
      assertThat(fresh.members())
          .extracting(Member::id)
          .hasSize(3)
          .contains("fresh")
          .doesNotContain(old);
      admin.backup(backup);
    }
    try (TestCluster cluster = new TestCluster(folder.resolve("second"), 1)) {
      String id = cluster.members.get(0).id();
      byte[] whole = Files.readAllBytes(backup);
      Path cut = Files.write(folder.resolve("cut.zip"), Arrays.copyOf(whole, whole.length / 2));
      assertThatThrownBy(() -> Coordinator.restore(cut, cluster.config(id), cluster.data(id)))
          .hasMessageContaining("cut short");

      Coordinator.restore(backup, cluster.config(id), cluster.data(id));
      ClusterClient client = cluster.startAll().client();
      assertThat(verdicts(client, run)).isEqualTo(passes(100));
      assertJarCanBeFetched(client, run);
      assertThat(submit(client, jar(), 100).run()).isEqualTo(run.run());
    }
  }
}
