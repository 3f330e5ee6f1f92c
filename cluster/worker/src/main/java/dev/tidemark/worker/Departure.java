package dev.tidemark.worker;

import dev.tidemark.protocol.client.LeaderCalls;
import dev.tidemark.protocol.stream.EventLoop;
import java.util.concurrent.CompletableFuture;

/**
 * A worker's last seconds. It tells the leader at once, so that the trials that it has not begun go
 * to others. It says goodbye when those that run are acknowledged, or when its notice is nearly
 * over.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // A leader that hears none of this notices the silence.
final class Departure {
  /** Kept back from the notice, for the goodbye and the runners' end. */
  private static final int GOODBYE_MILLIS = 500;

  /** With time to spare, a goodbye outlasts an election. */
  private static final int LONGEST_GOODBYE_MILLIS = 2_000;

  private final HeldTrials held;
  private final LeaderCalls leader;
  private final EventLoop loop;
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

  Departure(HeldTrials held, LeaderCalls leader, EventLoop loop) {
    this.held = held;
    this.leader = leader;
    this.loop = loop;
  }

  /** Completes within the notice, with whether every trial that ran was acknowledged. */
  CompletableFuture<Boolean> within(long noticeMillis) {
    long endMillis = loop.nowMillis() + noticeMillis - GOODBYE_MILLIS / 2;
    held.leave();
    leader.heartbeat(held.heartbeat());
    loop.execute(this::awaitDrained);
    loop.after(Math.max(0, noticeMillis - GOODBYE_MILLIS), () -> drained.complete(false));
    return drained.thenCompose(whole -> goodbye(whole, endMillis - loop.nowMillis()));
  }

  private void awaitDrained() {
    CompletableFuture<Boolean> changed = held.nextChange();
    if (held.isIdle() && !held.hasNews()) {
      drained.complete(true);
    } else {
      changed.thenRunAsync(this::awaitDrained, loop);
    }
  }

  private CompletableFuture<Boolean> goodbye(boolean whole, long leftMillis) {
    CompletableFuture<Boolean> said = new CompletableFuture<>();
    leader.goodbye(held.heartbeat()).whenComplete((reply, failure) -> said.complete(whole));
    loop.after(
        Math.max(GOODBYE_MILLIS / 2, Math.min(LONGEST_GOODBYE_MILLIS, leftMillis)),
        () -> said.complete(whole));
    return said;
  }
}
