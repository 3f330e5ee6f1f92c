package org.apache.ratis.server.impl;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.ratis.metrics.Timekeeper;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.impl.LeaderElection.ConfAndTerm;
import org.apache.ratis.server.impl.LeaderElection.Phase;
import org.apache.ratis.server.impl.LeaderElection.ResultAndTerm;
import org.apache.ratis.server.impl.LeaderElection.ServerInterface;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.TimeDuration;

/**
 * One election's view of its server. An election may change the server only under the server's
 * lock, and only while the server is still a candidate in this very election.
 *
 * <p>Ratis makes those checks under the lock of this view, which nobody else takes. So a thread
 * that has won term 5 can be held up while the server votes in term 6 and stands again, and then
 * make it the leader of term 6. Or it can raise the term of a server that already leads.
 */
final class GuardedElection implements ServerInterface {
  /** Each server's latest election. The values are tokens, so that they keep no server alive. */
  private static final Map<RaftServerImpl, Object> LATEST =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final RaftServerImpl server;
  private final ServerInterface unguarded;
  private final Object token = new Object();
  private long electionTerm = -1;

  private GuardedElection(RaftServerImpl server) {
    this.server = server;
    unguarded = ServerInterface.get(server);
  }

  /** Ratis calls this, under the server's lock, whenever the server becomes a candidate. */
  static ServerInterface begin(RaftServerImpl server) {
    GuardedElection election = new GuardedElection(server);
    LATEST.put(server, election.token);
    return election;
  }

  @Override
  public boolean isCandidate() {
    return unguarded.isCandidate() && token.equals(LATEST.get(server));
  }

  @Override
  public ConfAndTerm initElection(Phase phase) throws IOException {
    synchronized (server) {
      if (!isCandidate()) {
        // Ratis has closed the election by now, and ignores what a closed one throws.
        throw new IOException("this election is over");
      }
      ConfAndTerm round = unguarded.initElection(phase);
      if (phase == Phase.ELECTION) {
        electionTerm = round.getTerm();
      }
      return round;
    }
  }

  @Override
  public void changeToLeader() {
    synchronized (server) {
      if (isCandidate() && getCurrentTerm() == electionTerm) {
        unguarded.changeToLeader();
      }
    }
  }

  @Override
  public void rejected(long term, ResultAndTerm result) throws IOException {
    synchronized (server) {
      if (isCandidate()) {
        unguarded.rejected(term, result);
      }
    }
  }

  /** Closing waits for threads that need the server's lock. It is always safe. */
  @Override
  public void shutdown() {
    unguarded.shutdown();
  }

  @Override
  public RaftGroupMemberId getMemberId() {
    return unguarded.getMemberId();
  }

  @Override
  public boolean isAlive() {
    return unguarded.isAlive();
  }

  @Override
  public long getCurrentTerm() {
    return unguarded.getCurrentTerm();
  }

  @Override
  public long getLastCommittedIndex() {
    return unguarded.getLastCommittedIndex();
  }

  @Override
  public TermIndex getLastEntry() {
    return unguarded.getLastEntry();
  }

  @Override
  public boolean isPreVoteEnabled() {
    return unguarded.isPreVoteEnabled();
  }

  @Override
  public Timekeeper getLeaderElectionTimer() {
    return unguarded.getLeaderElectionTimer();
  }

  @Override
  public void onNewLeaderElectionCompletion() {
    unguarded.onNewLeaderElectionCompletion();
  }

  /** How long a round may last. It ends sooner, since the transport limits each call. */
  @Override
  public TimeDuration getRandomElectionTimeout() {
    return TimeDuration.ONE_MINUTE;
  }

  @Override
  public ThreadGroup getThreadGroup() {
    return unguarded.getThreadGroup();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return unguarded.requestVote(request);
  }
}
