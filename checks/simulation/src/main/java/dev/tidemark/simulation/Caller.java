package dev.tidemark.simulation;

import dev.tidemark.protocol.http.Attempts;
import dev.tidemark.protocol.http.Routing;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.stream.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The real {@link Routing} and {@link Attempts}, on the simulated network in place of threads and
 * sockets.
 */
final class Caller {
  private static final int PROMPT_MILLIS = 600;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int WATCH_MILLIS = 300;

  /** One attempt that has been sent. */
  private final class Attempt {
    final String url;
    final Attempts attempts;
    final Runnable retry;

    Attempt(String url, Attempts attempts, Runnable retry) {
      this.url = url;
      this.attempts = attempts;
      this.retry = retry;
    }

    /** The request may still arrive, and be carried out. */
    void cut() {
      if (underWay.remove(this)) {
        attempts.unanswered("no answer", process.nowMillis());
        retry.run();
      }
    }
  }

  private final Cluster cluster;
  private final Host host;
  private final EventLoop process;
  private final long patienceMillis;
  private final Routing routing;
  private final Set<Attempt> underWay = new LinkedHashSet<>();
  private final Set<String> probing = new HashSet<>();

  Caller(Cluster cluster, Host host, EventLoop process, long patienceMillis) {
    this.cluster = cluster;
    this.host = host;
    this.process = process;
    this.patienceMillis = patienceMillis;
    List<String> urls = new ArrayList<>(cluster.urls());
    Collections.rotate(urls, cluster.events.between(0, urls.size()));
    routing = new Routing(urls, cluster.events.random, process.nowMillis());
  }

  /**
   * @param heldMillis how long the coordinator may hold the call
   */
  <T> CompletableFuture<T> call(
      int heldMillis, Function<CoordinatorNode.Services, CompletableFuture<T>> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    attempt(heldMillis, action, new Attempts(routing, patienceMillis, process.nowMillis()), result);
    return result;
  }

  private <T> void attempt(
      int heldMillis,
      Function<CoordinatorNode.Services, CompletableFuture<T>> action,
      Attempts attempts,
      CompletableFuture<T> result) {
    Runnable retry =
        () -> {
          touch();
          try {
            process.after(
                attempts.pauseMillis(cluster.events.random, process.nowMillis()),
                () -> attempt(heldMillis, action, attempts, result));
          } catch (ApiException outOfPatience) {
            result.completeExceptionally(outOfPatience);
          }
        };
    Attempt attempt =
        new Attempt(
            attempts.begin(process.nowMillis() + heldMillis + PROMPT_MILLIS), attempts, retry);
    underWay.add(attempt);
    long deadlineMillis = process.nowMillis() + heldMillis + TIMEOUT_MILLIS;
    process.after(heldMillis + PROMPT_MILLIS, () -> watch(attempt, deadlineMillis));
    cluster
        .coordinator(attempt.url)
        .request(
            host,
            routing.unreachable(),
            action,
            reply -> process.execute(() -> answered(attempt, reply, result)));
  }

  private <T> void answered(
      Attempt attempt, CoordinatorNode.Reply<T> reply, CompletableFuture<T> result) {
    if (reply.value() == null && reply.error() == null) {
      attempt.cut();
    } else if (underWay.remove(attempt)) {
      try {
        if (reply.error() == null) {
          attempt.attempts.succeeded(process.nowMillis());
          touch();
          result.complete(reply.value());
        } else {
          attempt.attempts.refused(reply.error(), process.nowMillis());
          attempt.retry.run();
        }
      } catch (ApiException refusal) {
        result.completeExceptionally(refusal);
      }
    }
  }

  private void watch(Attempt attempt, long deadlineMillis) {
    if (!underWay.contains(attempt)) {
      return;
    }
    if (process.nowMillis() > deadlineMillis || attempt.attempts.isSpent(process.nowMillis())) {
      attempt.cut();
      return;
    }
    for (String url : routing.toProbe(attempt.url, process.nowMillis())) {
      probe(
          url,
          status -> {
            if (routing.leaves(attempt.url, url, status.leader())) {
              underWay.stream()
                  .filter(each -> each.url.equals(attempt.url))
                  .toList()
                  .forEach(Attempt::cut);
            }
          });
    }
    process.after(WATCH_MILLIS, () -> watch(attempt, deadlineMillis));
  }

  private void touch() {
    routing.toTouch(process.nowMillis()).forEach(url -> probe(url, status -> {}));
  }

  private void probe(String url, Consumer<NodeStatus> then) {
    if (!probing.add(url)) {
      return;
    }
    AtomicBoolean ended = new AtomicBoolean();
    Consumer<@Nullable NodeStatus> end =
        status -> {
          if (!ended.getAndSet(true)) {
            probing.remove(url);
            routing.probed(url, status, process.nowMillis());
            if (status != null) {
              then.accept(status);
            }
          }
        };
    process.after(Routing.PROBE_MILLIS, () -> end.accept(null));
    cluster
        .coordinator(url)
        .<NodeStatus>request(
            host,
            List.of(),
            node -> CompletableFuture.completedFuture(node.status()),
            reply -> process.execute(() -> end.accept(reply.value())));
  }
}
