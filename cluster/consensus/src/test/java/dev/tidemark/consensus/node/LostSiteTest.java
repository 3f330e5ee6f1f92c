package dev.tidemark.consensus.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bare majority is left, and its members restart. */
class LostSiteTest {
  @TempDir Path root;

  private static void stopCleanly(Group group, String id) {
    group.log(id).sealOnClose();
    group.stop(id);
  }

  private static void assertWaitsFor(Group group, String id, String... absent) {
    group.await(id + " to wait", () -> group.log(id).status().waitingFor().equals(List.of(absent)));
    group.holdsThroughout("no leader", () -> group.currentLeader().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSurvivorThatStoppedCleanlyRejoins(boolean leads) throws Exception {
    try (Group group = new Group(root, 5).startFounders()) {
      group.awaitRecovered();
      group.stop("d", "e");
      group.write("X");
      group.agreedKeys();
      String id = leads ? group.leader() : group.followers().get(0);

      stopCleanly(group, id);
      group.start(id);

      group.write("Y");
      assertThat(group.agreedKeys()).contains("X", "Y");
    }
  }

  @Test
  void aCopyOfASealedDiskIsAnOldDisk() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      group.awaitRecovered();
      group.stop("c");
      group.write("X");
      group.agreedKeys();
      stopCleanly(group, "a");
      group.keepDisk("a");
      group.start("a");
      group.write("Y");
      group.stop("a");
      group.rollBack("a");

      group.start("a");

      group.await("B not to lead", () -> group.currentLeader().isEmpty());
      assertWaitsFor(group, "a", "c");
    }
  }

  private static void loseC(Group group) throws IOException {
    group.write("X");
    group.stop("a", "b", "c");
    group.start("a", "b");
    group.log("a").declareGone("c", "the rack burned").join();
    group.agreedKeys();
  }

  @Test
  void aDeclarationOutlastsRestartsAndAWipedDisk() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      loseC(group);

      group.stop("a", "b");
      group.wipe("a");
      group.start("a", "b");

      assertThat(group.agreedKeys()).contains("X");
    }
  }

  @Test
  void aNameThatIsInUseAgainIsWaitedForThoughAnOldDiskHoldsItGone() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      loseC(group);
      group.stop("a");
      group.keepDisk("a");
      group.wipe("c");
      group.start("a", "c");
      group.awaitRecovered();
      group.stop("b");
      group.write("Y");
      group.stop("a", "c");
      group.rollBack("a");

      group.start("a", "b");

      assertWaitsFor(group, "a", "c");
      group.start("c");
      assertThat(group.agreedKeys()).contains("X", "Y");
    }
  }

  @Test
  void aNameThatWasDeclaredGoneAndRemovedCanBeAddedAgain() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      loseC(group);
      group.change(leader -> leader.removeMember("c"));
      group.wipe("c");

      group.start("c");
      group.change(leader -> leader.addMember(group.member("c")));

      assertThat(group.agreedKeys()).contains("X");
    }
  }
}
