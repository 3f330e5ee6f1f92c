package dev.tidemark.consensus.node;

import dev.tidemark.consensus.UnavailableException;
import dev.tidemark.consensus.raft.Halt;
import dev.tidemark.consensus.raft.Raft;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader give way whose heartbeats get through, and keep it in office, while its entries do
 * not. It counts ticks, so a pause of the process is no time.
 *
 * <p>If every link or disk is slow, a successor does no better, and each election throws work away.
 * So the patience doubles each time, until the node has had no such trouble for some minutes.
 */
final class CommitWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CommitWatch.class);
  private static final long TICK_MILLIS = 100;
  private static final long FIRST_PATIENCE_MILLIS = 2_500;
  private static final long CALM_MILLIS = 300_000;

  private long patienceMillis = FIRST_PATIENCE_MILLIS;
  private long awaitedIndex = -1;
  private long waitedMillis;
  private long calmMillis;

  void run(Raft raft, LeaderHandover handover, Halt halt) {
    while (halt.rest(TICK_MILLIS)) {
      if (isOverdue(
          raft.leads(),
          raft.committedIndex(),
          raft.syncedIndex(),
          raft.lastPosition().index(),
          raft.followersWith(awaitedIndex) > raft.members().size() / 2)) {
        try {
          if (handover.othersCanElect() && raft.leads() && raft.committedIndex() < awaitedIndex) {
            LOG.warn(
                "This node gives up the lead, because entry {} was not committed in time",
                awaitedIndex);
            gaveWay();
            handover.stepDownAtOnce();
          }
        } catch (IOException | UnavailableException e) {
          LOG.debug("This leader cannot commit, and nobody has taken over", e);
        }
      }
    }
  }

  /**
   * One tick. Says whether an entry has waited too long for its commit.
   *
   * @param othersHaveIt whether a majority without this node has synced that entry
   */
  boolean isOverdue(
      boolean leads, long committedIndex, long syncedIndex, long lastIndex, boolean othersHaveIt) {
    calmMillis += TICK_MILLIS;
    if (!leads || committedIndex >= awaitedIndex) {
      awaitedIndex = leads ? lastIndex : -1;
      waitedMillis = 0;
      patienceMillis = calmMillis >= CALM_MILLIS ? FIRST_PATIENCE_MILLIS : patienceMillis;
      return false;
    }
    if (othersHaveIt) {
      waitedMillis = Math.max(0, waitedMillis) + TICK_MILLIS;
    } else {
      // The others' disks may be as slow as this one, and busy with an earlier write.
      waitedMillis += syncedIndex < awaitedIndex ? -TICK_MILLIS : TICK_MILLIS;
    }
    return waitedMillis > 0 && waitedMillis % patienceMillis == 0;
  }

  void gaveWay() {
    patienceMillis *= 2;
    calmMillis = 0;
  }
}
