package dev.tidemark.worker;

import dev.tidemark.protocol.client.LeaderCalls;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's three exchanges with the leader: it leases, reports and sends heartbeats. Each has one
 * call under way at a time, and waits for neither of the others. Threads, time and the network come
 * in from outside, so the same code runs in the cluster's simulation.
 */
public final class LeaderLoops {
  private static final Logger LOG = LoggerFactory.getLogger(Worker.class);
  private static final int LEASE_WAIT_MILLIS = 10_000;
  private static final int HEARTBEAT_MILLIS = 1_000;

  private final HeldTrials held;
  private final LeaderCalls leader;
  private final EventLoop loop;
  private final Subjects subjects;
  private final Executor fetchers;

  private @Nullable String setAside;
  private volatile @Nullable Runnable onFirstLease;

  /**
   * @param fetchers where commits are fetched, which blocks
   */
  public LeaderLoops(
      HeldTrials held, LeaderCalls leader, EventLoop loop, Subjects subjects, Executor fetchers) {
    this.held = held;
    this.leader = leader;
    this.loop = loop;
    this.subjects = subjects;
    this.fetchers = fetchers;
  }

  /**
   * @param onInquests told when the leader has failures to explain
   */
  public void start(Runnable onInquests) {
    Reporter reporter = new Reporter(leader, held, loop);
    loop.execute(() -> repeat(new LoopLog("lease"), this::lease));
    loop.execute(() -> repeat(new LoopLog("heartbeat"), () -> heartbeat(onInquests)));
    loop.execute(() -> repeat(new LoopLog("report"), reporter::reportOnce));
  }

  /** Before the start: has the leader answer the first request at once, even with no trial. */
  void afterFirstLease(Runnable action) {
    onFirstLease = action;
  }

  /** Completes within the notice, with whether every trial that ran was acknowledged. */
  public CompletableFuture<Boolean> leave(long noticeMillis) {
    return new Departure(held, leader, loop).within(noticeMillis);
  }

  /**
   * @param turn ends with the milliseconds to wait before the next
   */
  @SuppressWarnings("FutureReturnValueIgnored") // Its failure is logged, and the turn taken again.
  private void repeat(LoopLog log, Supplier<CompletableFuture<Integer>> turn) {
    CompletableFuture.completedFuture(turn)
        .thenCompose(Supplier::get)
        .whenCompleteAsync(
            (pauseMillis, failure) -> {
              if (failure == null) {
                log.worked();
              } else {
                log.failed(failure);
              }
              loop.after(
                  failure == null ? pauseMillis : LoopLog.RETRY_MILLIS, () -> repeat(log, turn));
            },
            loop);
  }

  private CompletableFuture<Integer> lease() {
    if (held.isFull()) {
      return CompletableFuture.completedFuture(LoopLog.RETRY_MILLIS);
    }
    Runnable first = onFirstLease;
    return leader
        .lease(held.leaseRequest(first == null ? LEASE_WAIT_MILLIS : 0))
        .thenApply(
            lease -> {
              startFetching(held.add(lease));
              if (first != null) {
                onFirstLease = null;
                first.run();
              }
              if (!lease.prefetch().isEmpty()) {
                fetchers.execute(() -> subjects.prefetch(lease.prefetch()));
              }
              return 0;
            });
  }

  private CompletableFuture<Integer> heartbeat(Runnable onInquests) {
    return leader
        .heartbeat(held.heartbeat())
        .thenApply(
            reply -> {
              held.drop(reply.drop());
              held.keepRunners(reply.keepRunners());
              if (reply.inquests()) {
                onInquests.run();
              }
              startFetching(held.expect(reply.upcoming()));
              if (!Objects.equals(setAside, reply.setAside())) {
                setAside = reply.setAside();
                LOG.warn(
                    setAside == null ? "This worker is in use again" : "Set aside: " + setAside);
              }
              return HEARTBEAT_MILLIS;
            });
  }

  private void startFetching(List<String> commits) {
    commits.forEach(commit -> fetchers.execute(() -> fetch(commit)));
  }

  /** Blocks. */
  void fetch(String commit) {
    try {
      long beganMillis = loop.nowMillis();
      held.fetched(commit, subjects.fetch(commit), subjects);
      LOG.debug("Fetched {} in {} ms", commit, loop.nowMillis() - beganMillis);
    } catch (BadInputException refusal) {
      held.notFetched(new Report.Problem(commit, true, String.valueOf(refusal.getMessage())));
    } catch (IOException | RuntimeException failure) {
      LOG.warn("Could not fetch {}: {}", commit, failure.toString());
      held.notFetched(new Report.Problem(commit, false, "cannot fetch the jars: " + failure));
    }
  }
}
