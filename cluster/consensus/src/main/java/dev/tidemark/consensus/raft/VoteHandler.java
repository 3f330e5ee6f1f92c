package dev.tidemark.consensus.raft;

import dev.tidemark.consensus.gate.Position;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests for votes that the gate lets through.
 *
 * <p>Ratis votes only when its own log names both the candidate and itself. But a node that missed
 * an admission may be the newcomer's only way to a majority, and only a leader could tell it of
 * that admission. So a candidate with a newer log is judged here by Raft's plain rule, whoever it
 * is. A removed member's log is not newer, and Ratis still turns it away.
 */
final class VoteHandler {
  private static final long CANDIDATE_MILLIS = 250;

  private final RaftServer.Division division;
  private final RatisInternals internals;
  private final Supplier<Position> ownLog;
  private final LongSupplier voteSyncMillis;
  private volatile long heardAtNanos = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
  private volatile long encouragedAtNanos = heardAtNanos;
  private volatile @Nullable RaftPeerId heardFrom;

  VoteHandler(
      RaftServer.Division division,
      RatisInternals internals,
      Supplier<Position> ownLog,
      LongSupplier voteSyncMillis) {
    this.voteSyncMillis = voteSyncMillis;
    this.division = division;
    this.internals = internals;
    this.ownLog = ownLog;
  }

  /** Notes word from a leader, or a vote for one to be. */
  void heard(RaftRpcRequestProto call) {
    heardFrom = sender(call);
    heardAtNanos = System.nanoTime();
  }

  long heardAtNanos() {
    return heardAtNanos;
  }

  /**
   * Whether a candidate that was given this node's pre-vote may be about to ask for its vote. It
   * first syncs its own, perhaps as slowly as this node does.
   */
  boolean expectsCandidate() {
    return millisSince(encouragedAtNanos) < CANDIDATE_MILLIS + voteSyncMillis.getAsLong();
  }

  /** No entry may be appended meanwhile. */
  RequestVoteReplyProto answer(RequestVoteRequestProto request) throws IOException {
    if (request.getPreVote() && !division.getInfo().isLeader()) {
      boolean granted = encourages(request);
      if (granted) {
        encouragedAtNanos = System.nanoTime();
      }
      return reply(request, granted);
    }
    RequestVoteReplyProto reply = request.getPreVote() ? null : answerNewcomer(request);
    if (reply == null) {
      reply = division.getRaftServer().requestVote(request);
    }
    if (reply.getServerReply().getSuccess() && !request.getPreVote()) {
      heard(request.getServerRequest());
    }
    return reply;
  }

  /**
   * A pre-vote promises nothing, so only the speed of elections rests on this. Ratis would take a
   * pre-vote that it grants for word from the leader, and refuse the better candidate that follows.
   */
  private boolean encourages(RequestVoteRequestProto request) {
    RaftPeerId candidate = sender(request.getServerRequest());
    if (!candidate.equals(heardFrom)
        && millisSince(heardAtNanos) < division.properties().minRpcTimeoutMs()) {
      return false;
    }
    int order = offered(request).compareTo(ownLog.get());
    // Of two who stand at once with equal logs, only one gets the other's, or the vote would split.
    boolean yields =
        !division.getInfo().isCandidate()
            || candidate.toString().compareTo(division.getId().toString()) < 0;
    return order > 0 || (order == 0 && yields && stays(candidate));
  }

  /** A member that is being removed stands too, but is needed only if its log is the newer. */
  private boolean stays(RaftPeerId candidate) {
    return division.getRaftConf().getCurrentPeers().stream()
        .anyMatch(peer -> peer.getId().equals(candidate));
  }

  private static RaftPeerId sender(RaftRpcRequestProto call) {
    return RaftPeerId.valueOf(call.getRequestorId());
  }

  private static Position offered(RequestVoteRequestProto request) {
    return Protos.position(TermIndex.valueOf(request.getCandidateLastEntry()));
  }

  private static long millisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }

  /** Null if Ratis is to decide. */
  private @Nullable RequestVoteReplyProto answerNewcomer(RequestVoteRequestProto request)
      throws IOException {
    RaftPeerId candidate = sender(request.getServerRequest());
    // Ratis's lock keeps this node from becoming the leader, and writing, in between.
    synchronized (division) {
      boolean known = stays(candidate) && internals.isRunning();
      if (known || division.getInfo().isLeader() || ownLog.get().reaches(offered(request))) {
        return null;
      }
      return reply(request, internals.vote(request.getCandidateTerm(), candidate));
    }
  }

  private RequestVoteReplyProto reply(RequestVoteRequestProto request, boolean granted) {
    RaftRpcRequestProto call = request.getServerRequest();
    return RequestVoteReplyProto.newBuilder()
        .setTerm(division.getInfo().getCurrentTerm())
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(call.getRequestorId())
                .setReplyId(call.getReplyId())
                .setRaftGroupId(call.getRaftGroupId())
                .setCallId(call.getCallId())
                .setSuccess(granted))
        .build();
  }
}
