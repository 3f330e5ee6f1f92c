package dev.tidemark.consensus.node;

import static dev.tidemark.consensus.delays.Holds.calledFrom;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.consensus.delays.Holds;
import dev.tidemark.consensus.delays.Holds.Hold;
import dev.tidemark.consensus.delays.Schedule;
import dev.tidemark.consensus.delays.WithDelayPoints;
import dev.tidemark.consensus.raft.Raft;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Each known race, brought about by holding a thread at the place where it does harm. */
@ExtendWith(WithDelayPoints.class)
class RaceTest {
  @Test
  void theWinnerOfOneTermDoesNotLeadTheNext(@TempDir Path root) throws Exception {
    try (Group group = new Group(root, 3);
        Holds holds = new Holds()) {
      Hold winner = holds.next(".*\\.changeToLeader.* before lock", () -> true);
      group.start("a", "b", "c");
      group.await("a winner", winner::isReached);
      String slow = nodeOf(winner.thread());
      Hold nextElection =
          holds.next(
              "LeaderElection.askForVotes.* before lock",
              () -> nodeOf(Thread.currentThread()).equals(slow));
      group.await("the winner to stand again", nextElection::isReached);
      String leader = group.leader();

      winner.release();
      winner.thread().join();

      assertThat(ratis(group, slow).isLeader()).as("%s leads beside %s", slow, leader).isFalse();
      nextElection.release();
      group.agreedKeys();
      assertThat(group.failures).isEmpty();
    }
  }

  @Test
  void anElectionThatIsOverDoesNotRaiseTheTerm(@TempDir Path root) throws Exception {
    try (Group group = new Group(root, 3);
        Holds holds = new Holds()) {
      Set<Thread> preVoted = ConcurrentHashMap.newKeySet();
      Hold raising =
          holds.next(
              ".*\\.initElection.* before lock", () -> !preVoted.add(Thread.currentThread()));
      group.start("a", "b", "c");
      group.await("a won pre-vote", raising::isReached);
      String slow = nodeOf(raising.thread());
      group.await("it to learn of a rival's term", () -> ratis(group, slow).getCurrentTerm() > 0);
      group.cutOff(slow);

      raising.release();
      raising.thread().join();

      assertThat(group.segments(slow).resolve("raft-meta"))
          .content()
          .doesNotContain("votedFor=" + slow);
    }
  }

  @Test
  void anAppendThatIsPartWayInDoesNotOverwriteALeadersLog(@TempDir Path root) throws Exception {
    try (Group group = new Group(root, 3);
        Holds holds = new Holds()) {
      group.startFounders().agreedKeys();
      String old = group.leader();
      List<String> followers = group.followers();
      String slow = followers.get(0);
      group.cutOneWay(old, followers.get(1));
      // The follower has checked the leader's term, and is about to add the entry.
      Object carriesEntries = followerLock(group, slow, "writing");
      Hold append =
          holds.next(
              "RaftServerImpl.appendEntriesAsync.* before join",
              () -> Thread.holdsLock(carriesEntries));
      var unused = group.log(old).submit("X".getBytes(UTF_8));
      group.await("the append", append::isReached);
      // The old leader is slow to hear of an election.
      synchronized (followerLock(group, old, "deciding")) {
        group.await(
            "it to lead, or the old leader to give up",
            () -> group.log(slow).isLeader() || !group.log(old).isLeader());
      }
      RaftLog log = Ratis.serverOf(group.log(slow)).getRaftLog();
      TermIndex committed = log.getTermIndex(log.getLastCommittedIndex());

      append.release();

      synchronized (carriesEntries) {
        assertThat(log.getTermIndex(committed.getIndex())).isEqualTo(committed);
      }
      group.heal();
      group.agreedKeys();
      assertThat(group.failures).isEmpty();
    }
  }

  @Test
  void aLeaderWhoseLogIsPurgedWhileItReadsForAFollowerCarriesOn(@TempDir Path root)
      throws Exception {
    try (Group group = new Group(root, 3);
        Holds holds = new Holds()) {
      group.startFounders();
      // Three full segments: one more than Ratis keeps in memory, and too few for a snapshot.
      for (int i = 0; i < 30; i++) {
        group.write("large" + i + " " + "x".repeat(1 << 20));
      }
      String blank = group.followers().get(0);
      group.stop(blank);
      group.wipe(blank);
      Hold reading = holds.next("LogSegment.loadCache before lock", calledFrom("batchFrom"));
      group.start(blank);
      group.await("a read of the first segment", reading::isReached);
      String leader = nodeOf(reading.thread());
      Path first = firstSegment(group, leader);
      for (int snapshots = 0; Files.exists(first); snapshots++) {
        group.write("filler");
        group.log(leader).backup(root.resolve("backup" + snapshots)).join();
      }

      reading.release();

      assertThat(group.agreedKeys()).contains("large0");
      assertThat(group.failures).isEmpty();
    }
  }

  @Test
  void aFollowerWhoseLogIsPurgedByASnapshotWhileItReadsToApplyCarriesOn(@TempDir Path root)
      throws Exception {
    try (Group group = new Group(root, 3);
        Holds holds = new Holds()) {
      group.startFounders();
      for (int i = 0; i < 30; i++) {
        group.write("early" + i + " " + "x".repeat(1 << 20));
      }
      group.agreedKeys();
      String slow = group.followers().get(0);
      group.stop(slow);
      // A start keeps only the last segments in memory, and replays from the first.
      Hold reading =
          holds.next(
              "LogSegment.loadCache before lock",
              () ->
                  calledFrom("applyLog").getAsBoolean()
                      && nodeOf(Thread.currentThread()).equals(slow));
      group.start(slow);
      group.await("a read of the first segment", reading::isReached);
      Path first = firstSegment(group, slow);

      group.cutOff(slow);
      group.write("missed");
      for (int snapshots = 0; snapshots < 3; snapshots++) {
        for (int i = 0; i < 6; i++) {
          group.write("late " + "x".repeat(1 << 20));
        }
        group.log(group.leader()).backup(root.resolve("backup" + snapshots)).join();
      }
      group.heal();
      group.await("the leader's snapshot to replace the segment", () -> !Files.exists(first));
      reading.release();

      group.await(
          "it to catch up or halt",
          () -> group.state(slow).keys().contains("missed") || !group.failures.isEmpty());
      assertThat(group.failures).isEmpty();
      assertThat(group.agreedKeys()).contains("early0", "missed");
    }
  }

  private static Path firstSegment(Group group, String id) throws IOException {
    try (var segments = Files.newDirectoryStream(group.segments(id), "log_0-*")) {
      return segments.iterator().next();
    }
  }

  private static Object followerLock(Group group, String id, String name) {
    return Ratis.field(((Raft) Ratis.field(group.log(id), "raft")).follower(), name);
  }

  /** Ratis names its threads for their node. */
  private static String nodeOf(Thread thread) {
    return thread.getName().split("@", 2)[0];
  }

  private static DivisionInfo ratis(Group group, String id) {
    return Ratis.serverOf(group.log(id)).getInfo();
  }

  @Test
  void aVoteThatTakesSecondsToSyncStillElects(@TempDir Path root) throws Exception {
    AtomicBoolean slow = new AtomicBoolean();
    Schedule.CURRENT.set(
        site -> {
          if (slow.get()
              && site.matches("Durable.overwriteSector.* before write")
              && Holds.calledFrom("requestVote").getAsBoolean()) {
            new CompletableFuture<>().completeOnTimeout(true, 2, TimeUnit.SECONDS).join();
          }
        });
    try (Group group = new Group(root, 3).startFounders()) {
      String old = group.leader();
      group.cutOff(group.followers().get(0));
      group.write("X");
      slow.set(true);
      group.stop(old);
      group.heal();

      assertThat(group.agreedKeys()).contains("X");
    } finally {
      Schedule.CURRENT.remove();
    }
  }
}
