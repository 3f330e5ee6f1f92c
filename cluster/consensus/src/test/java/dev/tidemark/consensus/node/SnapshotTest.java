package dev.tidemark.consensus.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.consensus.RefusedException;
import dev.tidemark.consensus.snapshot.Durable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest {
  @TempDir Path root;

  private Group snapshotting(int size) throws Exception {
    Group group = new Group(root, size);
    group.tuning = config -> config.withSnapshotEveryEntries(5);
    return group.startFounders();
  }

  @Test
  void aBlankFollowerIsRefilledFromASnapshotAndCanThenRefillAnother() throws Exception {
    try (Group group = snapshotting(3)) {
      group.write("X");
      group.writePastTheLog();
      for (String id : List.of("a", "b", "c")) {
        group.stop(id);
        group.wipe(id);
        group.start(id);

        assertThat(group.agreedKeys()).contains("X", "large17");
        assertThat(group.state(id).installs).isPositive();
      }
      assertThat(group.failures).isEmpty();
    }
  }

  private static void writeTooMuchToReplay(Group group, String leader) {
    for (int round = 0; round < 25; round++) {
      CompletableFuture.allOf(
              IntStream.range(100 * round, 100 * round + 100)
                  .mapToObj(i -> group.log(leader).submit(("key" + i).getBytes(UTF_8)))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  @Test
  void aDamagedLeaderStopsBeforeItRefillsAFollower() throws Exception {
    try (Group group = new Group(root, 5).startFounders()) {
      group.write("X");
      String leader = group.leader();
      writeTooMuchToReplay(group, leader);
      group.state(leader).damaged = true;
      String follower = leader.equals("a") ? "b" : "a";
      group.stop(follower);
      group.wipe(follower);
      group.start(follower);

      group.await("the leader's stop", () -> group.failures.containsKey(leader));
      assertThat(group.failures.get(leader)).hasMessageContaining("is damaged");
      group.stop(leader);
      assertThat(group.agreedKeys()).contains("X", "key2499");
      assertThat(group.failures).containsOnlyKeys(leader);
    }
  }

  @Test
  void aBlankFollowerGetsAFreshSnapshotThoughTheLogStillHoldsEverything() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      group.write("X");
      String leader = group.leader();
      writeTooMuchToReplay(group, leader);
      String follower = leader.equals("a") ? "b" : "a";
      group.stop(follower);
      group.wipe(follower);
      group.start(follower);

      assertThat(group.agreedKeys()).contains("X", "key2499");
      assertThat(group.state(follower).installs).isPositive();
      assertThat(group.failures).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeposedLeadersTailThatOutrunsTheSnapshotIsDropped(boolean powerFails) throws Exception {
    try (Group group = snapshotting(3)) {
      group.write("X");
      String old = group.leader();
      group.cutOff(old);
      CompletableFuture.allOf(
              IntStream.range(0, 2_000)
                  .mapToObj(i -> group.log(old).submit("lost".getBytes(UTF_8)))
                  .toArray(CompletableFuture<?>[]::new))
          .exceptionally(deposed -> null)
          .join();
      group.stop(old);
      group.keepDisk(old);
      group.writePastTheLog();
      group.heal();
      group.start(old);
      group.agreedKeys();
      assertThat(group.state(old).installs).isPositive();
      if (powerFails) {
        // The snapshot has reached the disk, and no change to the log has.
        group.stop(old);
        Group.copy(
            group.disk(old).resolve("log/snapshots"), root.resolve(old + ".old/log/snapshots"));
        group.rollBack(old);
        group.start(old);
        group.agreedKeys();
      }

      group.stop("a", "b", "c");
      for (Path segment : Durable.list(group.segments(old))) {
        assertThat(Files.readString(segment, ISO_8859_1).contains("lost"))
            .as("%s", segment)
            .isFalse();
      }
      group.startFounders();

      assertThat(group.agreedKeys()).contains("X").doesNotContain("lost");
      assertThat(group.failures).isEmpty();
    }
  }

  @Test
  void aCrashBetweenReceivingASnapshotAndDroppingTheOldLogIsRepaired() throws Exception {
    try (Group group = snapshotting(3)) {
      group.write("X");
      group.agreedKeys();
      group.stop("c");
      group.keepDisk("c");
      group.writePastTheLog();
      group.start("c");
      group.agreedKeys();
      group.stop("c");
      Group.copy(group.disk("c").resolve("log/snapshots"), root.resolve("c.old/log/snapshots"));
      group.rollBack("c");
      group.start("c");

      assertThat(group.agreedKeys()).contains("X", "large17");
      assertThat(group.failures).isEmpty();
    }
  }

  @Test
  void aStateThatLostItsUnsyncedWritesIsRebuiltFromTheSnapshotAndTheLog() throws Exception {
    try (Group group = snapshotting(1)) {
      group.writePastTheLog();
      List<String> before = group.agreedKeys();
      group.stop("a");
      Durable.deleteTree(group.disk("a").resolve("state"));
      group.startFounders();

      assertThat(group.state("a").keys()).isEqualTo(before);
    }
  }

  @Test
  void aBackupRestoredOnOneFounderFillsANewGroup() throws Exception {
    Path backup = root.resolve("backup");
    try (Group group = new Group(root.resolve("old"), 1).startFounders()) {
      group.write("X");
      group.log("a").backup(backup).join();
      assertThat((int) Files.getAttribute(backup.resolve("state/keys"), "unix:nlink"))
          .as("it takes no room of its own")
          .isGreaterThan(1);
      assertThatThrownBy(() -> group.log("a").backup(backup).join())
          .hasMessageContaining("new or empty folder");
      group.write("afterwards");
    }
    try (Group group = new Group(root.resolve("new"), 3)) {
      assertThatThrownBy(() -> group.restore(backup, "b"))
          .hasMessageContaining("another group name");
      group.name = "restored";
      assertThatThrownBy(() -> group.restore(root, "b"))
          .hasMessageContaining("not a finished backup");
      group.restore(backup, "b");
      assertThatThrownBy(() -> group.restore(backup, "b")).isInstanceOf(RefusedException.class);
      group.startFounders().write("Y");

      assertThat(group.agreedKeys()).containsSubsequence("X", "Y").doesNotContain("afterwards");

      Files.writeString(backup.resolve("state/keys"), "1 Z\n");
      group.stop("c");
      group.wipe("c");
      assertThatThrownBy(() -> group.restore(backup, "c")).hasMessageContaining("checksum");
    }
  }
}
