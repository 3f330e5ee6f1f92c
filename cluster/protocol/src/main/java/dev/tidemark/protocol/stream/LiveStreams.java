package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;

/** {@link Streams} on real sockets, with a thread of their own. */
public final class LiveStreams implements AutoCloseable {
  private final ThreadLoop loop = new ThreadLoop();
  private final Set<CompletableFuture<?>> underWay = ConcurrentHashMap.newKeySet();
  private final WebSockets sockets;
  private final Streams streams;
  private volatile boolean closed;

  /**
   * @param worker false for a follower that relays, which keeps to the one URL
   */
  public LiveStreams(SSLContext tls, List<String> urls, boolean worker, Duration patience) {
    sockets = new WebSockets(WebSockets.tls(tls, worker));
    streams = new Streams(urls, worker, sockets, loop, new SplittableRandom(), patience.toMillis());
  }

  /** See {@link Streams#call}. */
  @SuppressWarnings("CollectionUndefinedEquality") // Identity is what is meant.
  public CompletableFuture<Optional<Answer>> call(Call call) {
    CompletableFuture<Optional<Answer>> answer = streams.call(call);
    underWay.add(answer);
    if (closed) {
      failAll();
    }
    return answer.whenComplete((value, failure) -> underWay.remove(answer));
  }

  public Optional<String> leader() {
    return Optional.ofNullable(streams.leader());
  }

  private void failAll() {
    underWay.forEach(
        each ->
            each.completeExceptionally(
                new ApiException(ApiError.Code.UNAVAILABLE, "The stream was closed")));
  }

  @Override
  public void close() {
    closed = true;
    loop.close();
    sockets.close();
    failAll();
  }
}
