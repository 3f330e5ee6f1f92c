package dev.tidemark.consensus.raft;

import dev.tidemark.consensus.Member;
import dev.tidemark.consensus.net.Call;
import dev.tidemark.consensus.net.Dialer;
import dev.tidemark.consensus.net.Threads;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * Asks one member for its vote. Ratis ends a lost round only when everyone has answered, and the
 * old leader may never do so. So only a vote, which a slow disk must sync, is waited for long, and
 * only from a member that has just answered the pre-vote. That wait grows with the time that the
 * last vote took, there or on this disk.
 */
final class VoteRequester {
  private static final long CALL_MILLIS = 2_000;
  private static final long VOTE_MILLIS = 1_200;

  /** A node whose disk takes longer stops. */
  private static final long SLOWEST_VOTE_MILLIS = 20_000;

  private static final long PROMPT_MILLIS = 300;
  private static final long LOOK_MILLIS = 20;
  private static final int CALLS_PER_MEMBER = 3;

  private static final class Calls {
    final Semaphore free = new Semaphore(CALLS_PER_MEMBER);
    volatile boolean answeredLast;
    volatile long lastVoteMillis;
  }

  private final Dialer dialer;
  private final LongSupplier ownSyncMillis;
  private final Map<String, Calls> callsByMember = new ConcurrentHashMap<>();

  VoteRequester(Dialer dialer, LongSupplier ownSyncMillis) {
    this.ownSyncMillis = ownSyncMillis;
    this.dialer = dialer;
  }

  /**
   * @param standing whether this node is still a candidate. Once it is not, Ratis answers the
   *     winner only when this call has ended.
   */
  RequestVoteReplyProto ask(Member voter, RequestVoteRequestProto vote, BooleanSupplier standing)
      throws IOException {
    Calls calls = callsByMember.computeIfAbsent(voter.id(), id -> new Calls());
    if (!calls.free.tryAcquire()) {
      throw new IOException(voter.id() + " has yet to answer earlier calls");
    }
    long voteMillis =
        Math.min(
            SLOWEST_VOTE_MILLIS,
            VOTE_MILLIS + 2 * Math.max(calls.lastVoteMillis, ownSyncMillis.getAsLong()));
    boolean patient = calls.answeredLast && !vote.getPreVote();
    long waitMillis = patient ? voteMillis : PROMPT_MILLIS;
    long startNanos = System.nanoTime();
    calls.answeredLast = false;
    // It outlives the wait, so that a slow handshake leaves a connection for the next round.
    FutureTask<byte[]> call =
        new FutureTask<>(
            () -> {
              try {
                byte[] reply =
                    dialer.call(
                        voter, Call.VOTE, vote.toByteArray(), Math.max(CALL_MILLIS, waitMillis));
                calls.answeredLast = true;
                return reply;
              } finally {
                if (patient) {
                  calls.lastVoteMillis =
                      TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                }
                calls.free.release();
              }
            });
    Threads.start("log-vote-" + voter.id(), call);
    for (long waited = 0; waited < waitMillis && standing.getAsBoolean(); waited += LOOK_MILLIS) {
      try {
        return RequestVoteReplyProto.parseFrom(call.get(LOOK_MILLIS, TimeUnit.MILLISECONDS));
      } catch (TimeoutException e) {
        // Look again.
      } catch (ExecutionException e) {
        throw new IOException(voter.id() + " gave no vote", e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the round is over");
      }
    }
    throw new IOException(voter.id() + " gave no vote in time");
  }
}
