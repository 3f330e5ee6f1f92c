package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.client.Administration;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.security.ClusterFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class MayStopTest {
  @TempDir Path folder;

  private static List<String> ready(TestCluster cluster) {
    List<String> ids = cluster.startAll().members.stream().map(Member::id).toList();
    ids.forEach(cluster::awaitReady);
    return ids;
  }

  private static boolean mayStop(TestCluster cluster, String id) {
    try {
      cluster.client(ClusterSetup.ADMIN).requireDispensable(id);
      return true;
    } catch (ApiException refusal) {
      assertThat(refusal).hasMessageContaining("would end service");
      return false;
    }
  }

  @Test
  void ofOperatorsWhoAskAtOnceOnlyOneIsToldYesUntilItsNodeIsBack() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<String> ids = ready(cluster);

      List<Boolean> answers = Threads.map("operator", 3, ids, id -> mayStop(cluster, id));

      assertThat(answers).containsOnlyOnce(true);
      String first = ids.get(answers.indexOf(true));
      assertThat(mayStop(cluster, first)).as("asked again").isTrue();
      cluster.stop(first);
      cluster.start(first);
      ids.forEach(cluster::awaitReady);
      assertThat(mayStop(cluster, ids.get(answers.indexOf(false)))).isTrue();
    }
  }

  @Test
  void anOperatorWhoHasOneAddressGetsTheLeadersAnswer() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      Map<String, Firewall> firewalls = new HashMap<>();
      cluster.startBehindFirewalls(firewalls, false);
      Member door = cluster.members.get(0);
      cluster.members.stream().skip(1).forEach(each -> firewalls.get(each.id()).dropAfterBytes(0));
      var file = cluster.file(ClusterSetup.ADMIN).withCoordinators(List.of(door.url()));
      ClusterClient outside = cluster.own(new ClusterClient(file, Duration.ofMinutes(1)));

      outside.requireDispensable(cluster.members.get(1).id());

      assertThatThrownBy(() -> outside.requireDispensable(cluster.members.get(2).id()))
          .hasMessageContaining("would end service");
    }
  }

  @Test
  void aRemovalDoesNotCountOnAMemberThatMayStop() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<String> ids = ready(cluster);
      Administration admin = cluster.client(ClusterSetup.ADMIN).administration();
      admin.reserveStop(ids.get(1));

      assertThatThrownBy(() -> admin.remove(ids.get(2)))
          .hasMessageContaining("told that " + ids.get(1));

      admin.remove(ids.get(1));
    }
  }

  /** The leader finishes a change whose command was cut short, at any moment of the repeat. */
  @Test
  void aRemovalOrReplacementThatHasJustTakenEffectCanBeRepeated() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      String leaver = ready(cluster).get(2);
      Administration admin = cluster.client(ClusterSetup.ADMIN).administration();
      admin.remove(leaver);

      admin.remove(leaver);
      admin.replace(leaver, cluster.members.get(0));

      assertThat(admin.members())
          .containsExactlyInAnyOrderElementsOf(cluster.members.subList(0, 2));
    }
  }

  @Test
  void aMemberCanBeDeclaredGoneWhileTheOthersAreStillStarting() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<String> ids = ready(cluster);
      ids.forEach(cluster::stop);
      ClusterFile keyed =
          cluster.file(ClusterSetup.ADMIN).withIdentity(cluster.config(ids.get(0)).identity());
      Administration admin =
          cluster.own(new ClusterClient(keyed, Duration.ofSeconds(60))).administration();

      var told = CompletableFuture.supplyAsync(() -> admin.declareGone(ids.get(2)));
      assertThatThrownBy(() -> told.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      Threads.map("start", 2, ids.subList(0, 2), cluster::start);

      assertThat(told.join()).isNotEmpty();
      ids.subList(0, 2).forEach(cluster::awaitReady);
    }
  }

  @Test
  void aMembersKeyDeclaresNobodyGoneWithALesserToken() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      String id = ready(cluster).get(0);
      for (String lesser : List.of(ClusterSetup.READER, ClusterSetup.CLIENT)) {
        ClusterFile keyed = cluster.file(lesser).withIdentity(cluster.config(id).identity());
        Administration caller =
            cluster.own(new ClusterClient(keyed, Duration.ofSeconds(60))).administration();

        assertThatThrownBy(() -> caller.declareGone("nobody"))
            .isInstanceOfSatisfying(
                ApiException.class,
                refusal -> assertThat(refusal.code()).isEqualTo(ApiError.Code.FORBIDDEN));
      }
    }
  }

  @Test
  void aYesOutlivesTheLeaderThatGaveIt() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 5)) {
      List<String> ids = ready(cluster);
      String leader = cluster.leader();
      List<String> others = ids.stream().filter(id -> !id.equals(leader)).toList();
      ClusterClient admin = cluster.client(ClusterSetup.ADMIN);
      admin.requireDispensable(others.get(0));
      admin.requireDispensable(leader);

      cluster.stop(leader);
      cluster.leader();

      assertThatThrownBy(() -> admin.administration().reserveStop(others.get(1)))
          .hasMessageContaining("Somebody was told that", others.get(0));
    }
  }

  @Test
  void aYesForADeadMemberEndsWithItsRestartUnderAnyLaterLeader() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<String> ids = ready(cluster);
      String leader = cluster.leader();
      List<String> others = ids.stream().filter(id -> !id.equals(leader)).toList();
      cluster.stop(others.get(0));
      assertThat(mayStop(cluster, others.get(0))).isTrue();
      Queries witness = new Queries(cluster.database(others.get(1)));
      TestCluster.await(() -> witness.stopPermits().permits().stream().findAny());
      cluster.start(others.get(0));
      ids.forEach(cluster::awaitReady);

      cluster.restart(leader);
      ids.forEach(cluster::awaitReady);

      TestCluster.await(() -> Optional.of(others.get(1)).filter(id -> mayStop(cluster, id)));
    }
  }

  /** The cluster's age may be a minute behind when the yes is given. */
  @Test
  void aYesThatIsNotUsedStandsForTenMinutesAndThenLapses() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<String> ids = ready(cluster);
      Queries state = new Queries(cluster.database(cluster.leader()));
      long askedAtMillis = state.counters().ageMillis();
      assertThat(mayStop(cluster, ids.get(0))).isTrue();
      long untilMillis =
          TestCluster.await(() -> state.stopPermits().permits().stream().findAny())
              .untilAgeMillis();
      assertThat(untilMillis - askedAtMillis)
          .isGreaterThanOrEqualTo(Duration.ofMinutes(11).toMillis());

      age(cluster, Duration.ofMinutes(5));
      assertThat(mayStop(cluster, ids.get(1))).isFalse();
      age(cluster, Duration.ofMinutes(6));
      assertThat(mayStop(cluster, ids.get(1))).isTrue();
    }
  }

  private static void age(TestCluster cluster, Duration time) {
    byte[] tick = Documents.write(new Command.Tick(time.toMillis(), Long.MAX_VALUE));
    TestCluster.await(
        () ->
            cluster
                .node(cluster.leader())
                .part(ReplicatedLog.class)
                .submit(tick)
                .handle((reply, lostTheLead) -> Optional.ofNullable(reply))
                .join());
  }
}
