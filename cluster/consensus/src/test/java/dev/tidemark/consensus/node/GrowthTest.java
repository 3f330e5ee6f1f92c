package dev.tidemark.consensus.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidemark.consensus.LandmarkException;
import dev.tidemark.consensus.LogStatus;
import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.consensus.gate.Position;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a group that has grown, the members of an earlier membership are not taken for the group. */
class GrowthTest {
  @TempDir Path root;

  private static void add(Group group, String... ids) throws Exception {
    for (String id : ids) {
      group.start(id);
      group.change(leader -> leader.addMember(group.member(id)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void twoFoundersOfFiveOnBlankOrOldDisksWait(boolean wiped) throws Exception {
    try (Group group = new Group(root, 2).startFounders()) {
      group.stop("a", "b");
      if (!wiped) {
        group.keepDisk("a");
        group.keepDisk("b");
      }
      group.startFounders();
      add(group, "c", "d", "e");
      group.write("X");
      group.stop("a", "b", "c", "d", "e");
      group.rollBack("a");
      group.rollBack("b");

      group.start("a", "b");
      awaitLandmarkOrLeader(group);

      group.start("c", "d", "e");
      assertThat(group.agreedKeys()).contains("X");
      assertThat(group.failures).isEmpty();
    }
  }

  @Test
  void aFounderThatMissedTwoAdditionsAndTwoBlankDisksWait() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      group.agreedKeys();
      group.stop("c");
      add(group, "d", "e");
      group.write("X");
      group.stop("a", "b", "d", "e");
      group.wipe("a");
      group.wipe("b");
      group.landmarks.remove("c");

      group.start("a", "b", "c");
      awaitLandmarkOrLeader(group);

      group.start("d", "e");
      assertThat(group.agreedKeys()).contains("X");
      assertThat(group.failures).isEmpty();
    }
  }

  @Test
  void wipedFoundersWithoutLandmarksWaitThoughTheyWereOnceToldToFound() throws Exception {
    try (Group group = new Group(root, 2).startFounders()) {
      group.foundsAtEveryStart = false;
      add(group, "c", "d", "e");
      group.write("X");
      group.stop("a", "b", "c", "d", "e");
      for (String founder : List.of("a", "b")) {
        group.wipe(founder);
        group.landmarks.remove(founder);
      }

      group.start("a", "b");
      group.await(
          "both to find only blank logs",
          () ->
              group.currentLeader().isPresent()
                  || group.running.values().stream()
                      .allMatch(node -> node.log().status().phase() == LogStatus.Phase.UNFOUNDED));
      assertThat(group.currentLeader()).isEmpty();

      group.start("c", "d", "e");
      assertThat(group.agreedKeys()).contains("X");
      assertThat(group.failures).isEmpty();
    }
  }

  private static void awaitLandmarkOrLeader(Group group) {
    group.await(
        "all to miss the landmark",
        () ->
            group.currentLeader().isPresent()
                || group.running.values().stream()
                    .allMatch(node -> node.log().status().explanation().contains("landmark")));
    group.holdsThroughout("no leader without X", () -> group.currentLeader().isEmpty());
  }

  @Test
  void aFifthMemberIsRefusedUntilThreeOfTheFourHaveALandmarkFromTheirTime() throws Exception {
    try (Group group = new Group(root, 3).startFounders()) {
      group.change(ReplicatedLog::readBarrier);
      Map<String, Position> beforeD = Map.copyOf(group.landmarks);
      add(group, "d");
      group.landmarks.clear();
      group.landmarks.putAll(beforeD);
      group.start("e");

      group.await(
          "a refusal",
          () -> {
            Throwable failure =
                catchThrowable(group.log(group.leader()).addMember(group.member("e"))::join);
            assertThat(failure).as("with landmarks from before d").isNotNull();
            return failure.getCause() instanceof LandmarkException;
          });

      group.change(
          leader -> {
            group.landmarks.remove("a");
            return leader.addMember(group.member("e"));
          });
    }
  }
}
