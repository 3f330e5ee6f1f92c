package dev.tidemark.consensus.node;

import dev.tidemark.consensus.raft.Halt;
import dev.tidemark.consensus.raft.Raft;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** A leader's orderly way out of office: it steps down and lets the others hold an election. */
record LeaderHandover(String self, Raft raft, Leadership leadership, Prober prober, Halt halt) {
  private static final int LOOK_MILLIS = 10;
  private static final int CATCH_UP_MILLIS = 500;
  private static final int ELECTION_MILLIS = 3_000;

  /** Blocks until another member leads. */
  synchronized void run() throws IOException {
    leadership.require();
    int needed = Math.max(1, raft.members().size() / 2);
    if (!findsOthers(needed)) {
      throw leadership.unavailable("Too few other members are up and recovered to take over.");
    }
    stepDownOnceCaughtUp(needed);
  }

  /**
   * Whether the others need no vote of this node, which they do not get while they lack entries.
   */
  boolean othersCanElect() {
    return findsOthers(raft.members().size() / 2 + 1);
  }

  /** Blocks until another member leads. What no follower has yet is dropped. */
  synchronized void stepDownAtOnce() throws IOException {
    stepDownOnceCaughtUp(0);
  }

  private boolean findsOthers(int count) {
    return prober.findsRecovered(
        raft.members().stream().filter(member -> !member.id().equals(self)).toList(), count);
  }

  private void stepDownOnceCaughtUp(int needed) throws IOException {
    raft.abstain(true);
    try {
      // This node votes only for a log that is as long as its own.
      await(CATCH_UP_MILLIS, () -> raft.followersWithWholeLog() >= needed);
      raft.stepDown();
      if (!await(ELECTION_MILLIS, () -> leadership.leader().isPresent())) {
        throw leadership.unavailable("No other member was elected in time.");
      }
    } finally {
      raft.abstain(false);
    }
  }

  private boolean await(int limitMillis, BooleanSupplier condition) {
    int waitedMillis = 0;
    while (!condition.getAsBoolean() && waitedMillis < limitMillis && halt.rest(LOOK_MILLIS)) {
      waitedMillis += LOOK_MILLIS;
    }
    return condition.getAsBoolean();
  }
}
