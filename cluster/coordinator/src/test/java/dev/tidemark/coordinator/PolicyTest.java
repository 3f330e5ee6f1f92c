package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.service.PolicyService;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Policy;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.LedgerFixture;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.Retention;
import dev.tidemark.coordinator.store.Database;
import dev.tidemark.protocol.client.Administration;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.RunOptions;
import dev.tidemark.protocol.message.RunStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The settings that must be alike on every coordinator. */
@Timeout(120)
class PolicyTest {

  @TempDir Path folder;

  @Test
  void aNewcomerMustHaveTheRunningClustersGrantsAndRetention() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      Policy first = Policy.of(cluster.config(cluster.members.get(0).id()));
      Policy edited =
          new Policy(
              first.grants().stream().filter(g -> !g.name().equals(ClusterSetup.READER)).toList(),
              365);
      Threads.map(
          "start",
          3,
          cluster.members,
          each -> cluster.start(cluster.config(each.id()).withPolicy(edited)));
      Administration admin = cluster.client(ClusterSetup.ADMIN).administration();
      assertThat(admin.policy(Policy.class)).isEqualTo(edited);

      Member free = ClusterSetup.loopbackMembers(1).get(0);
      Member joiner = new Member("d", free.host(), free.apiPort(), free.raftPort());
      ClusterSetup.addCoordinator(folder, joiner, cluster.members, edited);
      assertThat(Policy.of(cluster.config("d"))).isEqualTo(edited);

      cluster.start(cluster.config("d").withPolicy(new Policy(first.grants(), 365)));
      assertThatThrownBy(() -> admin.add(joiner)).hasMessageContaining("other 'grants'");
      assertThat(edited.differenceFrom(new Policy(edited.grants(), 90))).hasValue("retentionDays");
    }
  }

  /** Only the node with the short file is restored, so it leads first. */
  @Test
  void aRestoredClusterAsksItsOwnMembersBeforeItTakesTheBackupsRetention() throws Exception {
    Path backup = folder.resolve("backup");
    try (TestCluster cluster = new TestCluster(folder.resolve("first"), 1).startAll()) {
      Queries queries = new Queries(cluster.database(cluster.leader()));
      TestCluster.await(() -> Optional.of(queries.retention()).filter(saved -> saved.millis() > 0));
      cluster.client(ClusterSetup.ADMIN).administration().backup(backup);
    }
    try (TestCluster cluster = new TestCluster(folder.resolve("second"), 3)) {
      String first = cluster.members.get(0).id();
      Coordinator.restore(backup, cluster.config(first), cluster.data(first));
      Threads.map(
          "start",
          3,
          cluster.members,
          each ->
              cluster.start(
                  cluster.config(each.id()).withRetentionDays(each.id().equals(first) ? 90 : 365)));
      Queries queries = new Queries(cluster.database(first));
      String name = cluster.config(first).cluster();

      assertThat(
              TestCluster.await(
                      () ->
                          Optional.of(queries.retention())
                              .filter(saved -> saved.cluster().startsWith(name)))
                  .millis())
          .isEqualTo(Duration.ofDays(365).toMillis());
    }
  }

  @Test
  void anUntouchedFileDoesNotConsentToCuttingARestoredRetention() throws Exception {
    Path backup = folder.resolve("backup");
    try (TestCluster cluster = new TestCluster(folder.resolve("first"), 1)) {
      cluster.start(cluster.config(cluster.members.get(0).id()).withRetentionDays(365));
      Queries queries = new Queries(cluster.database(cluster.leader()));
      TestCluster.await(() -> Optional.of(queries.retention()).filter(saved -> saved.millis() > 0));
      cluster.client(ClusterSetup.ADMIN).administration().backup(backup);
    }
    try (TestCluster cluster = new TestCluster(folder.resolve("second"), 3)) {
      String first = cluster.members.get(0).id();
      Coordinator.restore(backup, cluster.config(first), cluster.data(first));
      List<Coordinator> nodes =
          Threads.map(
              "start",
              3,
              cluster.members,
              each ->
                  cluster.start(
                      cluster
                          .config(each.id())
                          .withRetentionDays(each.id().equals(first) ? 120 : 90)));
      Queries queries = new Queries(cluster.database(first));
      String name = cluster.config(first).cluster();
      TestCluster.await(
          () -> Optional.of(queries.retention()).filter(saved -> saved.isSettledIn(name)));
      nodes.get(0).part(PolicyService.class).round();
      assertThat(queries.retention().millis()).isEqualTo(Duration.ofDays(365).toMillis());
    }
  }

  @Test
  void neitherARestoredDefaultNorOneLeadersFileShortensRetention() throws Exception {
    Path backup = folder.resolve("backup");
    try (TestCluster cluster = new TestCluster(folder.resolve("first"), 1)) {
      Coordinator node =
          cluster.start(cluster.config(cluster.members.get(0).id()).withRetentionDays(365));
      cluster.leader();
      Queries queries = new Queries(node.part(Database.class));
      TestCluster.await(() -> Optional.of(queries.retention()).filter(saved -> saved.millis() > 0));
      cluster.client(ClusterSetup.ADMIN).administration().backup(backup);
    }
    try (TestCluster cluster = new TestCluster(folder.resolve("second"), 1)) {
      String id = cluster.members.get(0).id();
      Coordinator.restore(backup, cluster.config(id), cluster.data(id));
      Coordinator node = cluster.start(id);
      cluster.client().pipelines();
      node.part(PolicyService.class).round();
      assertThat(new Queries(node.part(Database.class)).retention().millis())
          .isEqualTo(Duration.ofDays(365).toMillis());
    }
    try (LedgerFixture state = new LedgerFixture(folder.resolve("third"))) {
      RunStatus run = state.submit("old", RunOptions.of(1, 0L, 0));
      state.apply(new Command.Stop(run.run(), RunStatus.State.CANCELLED, "Cancelled", 0));
      state.apply(new Command.Retain(new Retention(365, "cluster")));
      state.apply(new Command.Tick(100, 90));
      assertThat(state.status(run.run()).ended()).isTrue();
      state.apply(new Command.Tick(265, 90));
      assertThatThrownBy(() -> state.status(run.run())).hasMessageContaining("expired");
    }
  }
}
