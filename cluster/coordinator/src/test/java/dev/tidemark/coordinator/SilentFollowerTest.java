package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.coordinator.artifact.LocalChunks;
import dev.tidemark.coordinator.artifact.Peers;
import dev.tidemark.coordinator.artifact.Replicator;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.coordinator.state.LedgerFixture;
import dev.tidemark.coordinator.store.DiskRoom;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that neither answer nor refuse, or that are left alone. */
@Timeout(60)
class SilentFollowerTest {
  @TempDir Path folder;

  /** A demand is given up only after this test's time is over. */
  @Test
  void demandsOnASilentFollowerHoldUpNoSubmit() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll();
        ServerSocket silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      Member last = cluster.members.get(2);
      Member detour = new Member(last.id(), last.host(), silent.getLocalPort(), last.raftPort());
      CoordinatorConfig config =
          cluster.config(cluster.members.get(0).id()).withNetwork(null, List.of(detour));
      try (Peers peers = TestCluster.peers(config);
          Replicator replicator = replicator(cluster, config.self(), peers)) {
        for (int submit = 0; submit < 300; submit++) {
          replicator.secure(List.of(), 0, () -> {});
        }
        assertThat(Thread.getAllStackTraces().keySet())
            .filteredOn(thread -> thread.getName().startsWith("chunk-demand"))
            .hasSizeLessThan(256);
      }
    }
  }

  /** The leader's own chunks are where no follower can fetch them, as if it could not be called. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followersThatCannotCallTheLeaderAreSentItsChunks(boolean silence) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3);
        ServerSocket silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
      Member leader = cluster.members.get(0);
      int port = silence ? silent.getLocalPort() : ClusterSetup.loopbackMembers(1).get(0).apiPort();
      List<Member> detour =
          List.of(new Member(leader.id(), leader.host(), port, leader.raftPort()));
      Threads.map(
          "start",
          3,
          cluster.members,
          each -> cluster.start(cluster.config(each.id()).withNetwork(null, detour)));
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      try (Peers peers = TestCluster.peers(cluster.config(leader.id()));
          Replicator replicator = replicator(cluster, leader, peers)) {
        byte[] chunk = {1, 2, 3};
        replicator.upload(Digests.of(chunk), chunk, 0);

        replicator.secure(List.of(Digests.of(chunk)), 0, () -> {});

        assertThat(cluster.members.subList(1, 3))
            .anyMatch(
                each ->
                    Files.exists(
                        cluster.data(each.id()).resolve("chunks").resolve(Digests.of(chunk))));
      }
    }
  }

  private Replicator replicator(TestCluster cluster, Member self, Peers peers) throws IOException {
    return new Replicator(
        self.id(),
        new LocalChunks(
            folder.resolve("chunks"),
            new DiskRoom(() -> 1L << 40, 1L << 40),
            cluster.own(new LedgerFixture(folder)).queries,
            peers,
            failure -> {}),
        peers);
  }

  @Test
  void aNodeThatKnowsNoLeaderIsNotReady() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3).startAll();
        Failover reader = new Failover(cluster.file(ClusterSetup.READER), Duration.ZERO)) {
      cluster.members.forEach(member -> cluster.awaitReady(member.id()));
      cluster.members.subList(1, 3).forEach(member -> cluster.stop(member.id()));
      String url = cluster.members.get(0).url();

      NodeStatus alone =
          TestCluster.await(
              () -> Optional.of(reader.node(url)).filter(node -> node.leader() == null));
      assertThat(alone.ready()).isFalse();
    }
  }
}
