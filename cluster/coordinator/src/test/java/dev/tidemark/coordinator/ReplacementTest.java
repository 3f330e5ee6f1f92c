package dev.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.service.StopService;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Policy;
import dev.tidemark.protocol.client.Administration;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.Member;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replacement whose newcomer has its vote, and for lack of room not yet the jars. */
@Timeout(300)
class ReplacementTest {
  @TempDir Path folder;
  private TestCluster cluster;
  private Administration admin;
  private Member newcomer;
  private String old;

  private void start(int size) throws IOException {
    cluster = new TestCluster(folder, size).startAll();
    StoredRun.in(cluster, 1, 1);
    cluster.members.forEach(member -> cluster.awaitReady(member.id()));
    admin = cluster.client(ClusterSetup.ADMIN).administration();
    String leader = cluster.leader();
    old =
        cluster.members.stream()
            .map(Member::id)
            .filter(id -> !id.equals(leader))
            .findAny()
            .orElseThrow();

    Member free = ClusterSetup.loopbackMembers(1).get(0);
    newcomer = new Member("fresh", free.host(), free.apiPort(), free.raftPort());
    ClusterSetup.addCoordinator(folder, newcomer, cluster.members, Policy.of(cluster.config(old)));
    cluster.freeBytes.put("fresh", 1L);
    cluster.start("fresh");
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  private CompletableFuture<Void> replaceUntilTheVote(ClusterClient operator) {
    var replacing =
        CompletableFuture.runAsync(() -> operator.administration().replace(old, newcomer));
    TestCluster.await(() -> Optional.of(admin.members()).filter(all -> all.contains(newcomer)));
    return replacing;
  }

  @Test
  void oneThatWasGivenUpRemovesNobodyWhenThatNameIsAddedLater() throws IOException {
    start(3);
    try (ClusterClient operator = cluster.client(ClusterSetup.ADMIN)) {
      var unused = replaceUntilTheVote(operator);
    }
    cluster.stop("fresh");
    admin.remove("fresh");
    Folders.delete(cluster.data("fresh"));

    TestCluster.await(() -> Optional.of(true).filter(any -> !isAnyThreadReplacing()));
    cluster.freeBytes.clear();
    cluster.start("fresh");
    admin.add(newcomer);

    assertThat(admin.members()).containsAll(cluster.members).contains(newcomer);
  }

  private static boolean isAnyThreadReplacing() {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Stream::of)
        .anyMatch(
            frame ->
                frame.getClassName().equals(StopService.class.getName())
                    && frame.getMethodName().equals("replace"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatOfADeadMemberOfThreeOutlastsTheNewcomersRestart(boolean wiped) throws IOException {
    start(3);
    cluster.stop(old);
    var replacing = replaceUntilTheVote(cluster.client(ClusterSetup.ADMIN));

    cluster.stop("fresh");
    assertThat(cluster.client().runs(null, null, 10).runs()).hasSize(1);
    if (wiped) {
      Folders.delete(cluster.data("fresh"));
    }
    cluster.freeBytes.clear();
    cluster.start("fresh");

    replacing.join();
    assertThat(admin.members()).map(Member::id).hasSize(3).contains("fresh").doesNotContain(old);
  }

  @Test
  void noVoteGoesToANewcomerThatAMajorityWouldNeed() throws IOException {
    start(3);
    cluster.freeBytes.clear();
    cluster.stop(old);

    assertThatThrownBy(() -> admin.add(newcomer)).hasMessageContaining("replace or remove " + old);
    assertThatThrownBy(() -> admin.replace(cluster.leader(), newcomer))
        .hasMessageContaining("replace or remove " + old);
    assertThat(admin.members()).containsExactlyInAnyOrderElementsOf(cluster.members);
  }

  /** The removal stands for the first half of a replacement. No file has a landmark. */
  @Test
  void withTwoOfFiveDeadOneThatWasCutShortCanBeRepeated() throws IOException {
    start(5);
    cluster.freeBytes.clear();
    List<String> spared = List.of(old, cluster.leader());
    cluster.stop(old);
    cluster.stop(
        cluster.members.stream()
            .map(Member::id)
            .filter(id -> !spared.contains(id))
            .findAny()
            .orElseThrow());
    admin.remove(old);

    assertThatThrownBy(() -> admin.replace("nobody", newcomer)).hasMessageContaining("landmark");
    admin.replace(old, newcomer);
    assertThat(admin.members()).hasSize(5).contains(newcomer);
  }
}
