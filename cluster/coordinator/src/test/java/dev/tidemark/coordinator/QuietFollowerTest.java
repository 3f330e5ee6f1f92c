package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.coordinator.artifact.Peers;
import dev.tidemark.coordinator.service.Handover;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.protocol.client.Administration;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One follower's API takes connections and answers nothing, as that of a paused process does. */
@Timeout(300)
class QuietFollowerTest {
  @TempDir Path folder;
  private TestCluster cluster;
  private final Map<String, Firewall> firewalls = new HashMap<>();
  private List<String> followers;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(folder, 3);
    cluster.startBehindFirewalls(firewalls, true);
    String leader = cluster.leader();
    followers = firewalls.keySet().stream().filter(id -> !id.equals(leader)).toList();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  /** A call gets through each time just as the asking begins, as the sound follower's would. */
  @Test
  void anIdleLeaderStays() throws Exception {
    Peers peers = cluster.own(TestCluster.peers(cluster.config(cluster.leader())));
    firewalls.get(followers.get(0)).dropping = true;
    Set<String> callsToLog = ConcurrentHashMap.newKeySet();
    InvocationHandler leads =
        (proxy, method, arguments) -> {
          callsToLog.add(method.getName());
          return method.getName().equals("isLeader")
              ? true
              : CompletableFuture.completedFuture(null);
        };
    var log =
        (ReplicatedLog)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ReplicatedLog.class}, leads);
    AtomicBoolean aboutToAsk = new AtomicBoolean();
    CountDownLatch rounds = new CountDownLatch(2);
    BooleanSupplier hasRoomAfterASilence =
        () -> {
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, 1_300, TimeUnit.MILLISECONDS)
              .join();
          aboutToAsk.set(true);
          rounds.countDown();
          return true;
        };
    Handover handover = cluster.own(new Handover(log, peers, hasRoomAfterASilence));
    peers.follow(
        () -> {
          if (aboutToAsk.getAndSet(false)) {
            handover.called();
          }
          return cluster.members;
        });

    handover.start();
    rounds.await();

    assertThat(callsToLog).doesNotContain("handOver");
  }

  @Test
  void aYesForItHoldsWhenItAnswersAgainAndEndsWhenItRestarts() throws Exception {
    Administration admin = cluster.client(ClusterSetup.ADMIN).administration();
    String quiet = followers.get(0);
    admin.landmark(); // Finds the leader.
    firewalls.get(quiet).dropping = true;
    admin.reserveStop(quiet);
    firewalls.get(quiet).dropping = false;
    cluster.awaitReady(quiet);

    assertThatThrownBy(() -> admin.reserveStop(followers.get(1)))
        .hasMessageContaining("told that " + quiet);

    cluster.restart(quiet);
    cluster.awaitReady(quiet);
    admin.reserveStop(followers.get(1));
  }
}
