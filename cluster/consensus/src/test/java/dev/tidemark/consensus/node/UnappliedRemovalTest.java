package dev.tidemark.consensus.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.consensus.Member;
import dev.tidemark.consensus.raft.Raft;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** All stop, and the node with the newest log holds a removal that it has not applied. */
class UnappliedRemovalTest {
  private static final String APPLIED = "raft-meta.conf";

  @TempDir Path root;

  @Test
  void aLaterChangeInTheLogEndsTheWaitForTheRemovedMember() throws Exception {
    try (Group group = new Group(root, 4).startFounders()) {
      byte[] founding = removeD(group);
      group.start("e");
      group.change(leader -> leader.addMember(group.member("e")));
      String newest = stopWithTheNewestLogUnapplied(group, founding);

      group.start(newest);
      assertThat(votersOf(group, newest)).containsExactly("a", "b", "c", "e");
      startTheRest(group, "a", "b", "c", "e");

      assertThat(group.agreedKeys()).contains("X");
      assertThat(group.failures).isEmpty();
    }
  }

  /** Its own log does not tell this node that the removal was committed. The others know it. */
  @Test
  void afterTheLastChangeTheOthersEndTheWaitForTheRemovedMember() throws Exception {
    try (Group group = new Group(root, 4).startFounders()) {
      String newest = stopWithTheNewestLogUnapplied(group, removeD(group));

      group.start(newest);
      assertThat(votersOf(group, newest)).containsExactly("a", "b", "c", "d");
      startTheRest(group, "a", "b", "c");

      assertThat(group.agreedKeys()).contains("X");
      assertThat(group.failures).isEmpty();
    }
  }

  /** Returns the file of a node that has applied only the founding membership. */
  private static byte[] removeD(Group group) throws IOException {
    group.write("X");
    group.agreedKeys();
    byte[] founding = Files.readAllBytes(group.segments("a").resolve(APPLIED));
    group.stop("d");
    group.change(leader -> leader.removeMember("d"));
    return founding;
  }

  private static String stopWithTheNewestLogUnapplied(Group group, byte[] applied)
      throws IOException {
    group.agreedKeys();
    String leader = group.leader();
    Raft raft = raftOf(group, leader);
    long shared = raft.lastPosition().index();
    List<String> followers = group.followers();
    Group.NAMES.forEach(group::cutOff);
    var unused = raft.propose("unacknowledged".getBytes(UTF_8));
    group.stop(followers.toArray(String[]::new));
    group.await("one more entry on the leader's disk", () -> raft.syncedIndex() > shared);
    group.stop(leader);
    Files.write(group.segments(leader).resolve(APPLIED), applied);
    group.heal();
    return leader;
  }

  private static void startTheRest(Group group, String... members) throws IOException {
    for (String id : members) {
      if (!group.running.containsKey(id)) {
        group.start(id);
      }
    }
  }

  private static List<String> votersOf(Group group, String id) {
    return raftOf(group, id).possibleVoters().stream().map(Member::id).toList();
  }

  private static Raft raftOf(Group group, String id) {
    return (Raft) Ratis.field(group.log(id), "raft");
  }
}
