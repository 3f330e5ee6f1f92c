package dev.tidemark.protocol.client;

import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Failover;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.stream.LiveStreams;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a call by the client's streams if it has them and they take it, and else by itself. */
final class Ways implements AutoCloseable {
  /** A lease, a report, a heartbeat, and the two calls of a departure. */
  private static final int PARALLEL_CALLS = 5;

  private final Failover failover;
  private final @Nullable LiveStreams streams;
  private final ExecutorService threads = Threads.pool("call", PARALLEL_CALLS);

  Ways(Failover failover, @Nullable LiveStreams streams) {
    this.failover = failover;
    this.streams = streams;
  }

  Answer call(Call call) {
    try {
      return streams == null
          ? apart(call)
          : Threads.await(streams.call(call)).orElseGet(() -> apart(call));
    } catch (CancellationException e) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, "The call was interrupted");
    }
  }

  CompletableFuture<Answer> later(Call call) {
    Supplier<CompletableFuture<Answer>> apart =
        () -> CompletableFuture.supplyAsync(() -> apart(call), threads);
    return streams == null
        ? apart.get()
        : streams
            .call(call)
            .thenCompose(answer -> answer.map(CompletableFuture::completedFuture).orElseGet(apart));
  }

  /** On a connection of its own. */
  Answer apart(Call call) {
    Optional<String> leader = streams == null ? Optional.empty() : streams.leader();
    leader.ifPresent(failover::turnTo);
    return leader.isPresent() ? failover.callAlone(call) : failover.call(call);
  }

  @Override
  public void close() {
    threads.shutdownNow();
    failover.close();
    if (streams != null) {
      streams.close();
    }
  }
}
