package dev.tidemark.simulation;

import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.protocol.stream.Notice;
import dev.tidemark.protocol.stream.Streams;
import dev.tidemark.protocol.stream.Wire;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A worker's real {@link Streams}, on the simulated network. That loses and reorders frames, which
 * no real connection does. Calls and answers stand for the objects that they would have carried.
 */
final class ModelWires implements Wire.Dialer {
  private final Cluster cluster;
  private final Host host;
  private final EventLoop process;
  private final Streams streams;
  private final List<Function<CoordinatorNode.Services, CompletableFuture<Object>>> actions =
      new ArrayList<>();
  private final List<Object> values = new ArrayList<>();

  ModelWires(Cluster cluster, Host host, EventLoop process, long patienceMillis) {
    this.cluster = cluster;
    this.host = host;
    this.process = process;
    streams =
        new Streams(cluster.urls(), true, this, process, cluster.events.random, patienceMillis);
  }

  /**
   * @param heldMillis how long the coordinator may hold the call
   */
  <T> CompletableFuture<T> call(
      Class<T> type,
      int heldMillis,
      Function<CoordinatorNode.Services, CompletableFuture<T>> action) {
    Call call = Call.get(Integer.toString(actions.size())).heldFor(heldMillis);
    actions.add(node -> action.apply(node).thenApply(value -> value));
    return streams
        .call(call)
        .thenApply(
            answer -> type.cast(values.get(ByteBuffer.wrap(answer.orElseThrow().body()).getInt())));
  }

  private Answer answerOf(CoordinatorNode.Reply<Object> reply) {
    if (reply.error() != null) {
      return new Answer(reply.error().code().status(), Documents.write(reply.error()));
    }
    values.add(reply.value());
    return new Answer(200, ByteBuffer.allocate(Integer.BYTES).putInt(values.size() - 1).array());
  }

  @Override
  public Wire dial(String url, Wire.Listener listener) {
    ModelWire wire = new ModelWire(cluster.coordinator(url), listener);
    wire.toServer(() -> wire.node.streams.add(wire));
    return wire;
  }

  /** It lasts as long as both its processes. */
  final class ModelWire implements Wire {
    private final CoordinatorNode node;
    private final Listener listener;
    private @Nullable EventLoop server;
    private @Nullable Notice told;
    private boolean closed;

    ModelWire(CoordinatorNode node, Listener listener) {
      this.node = node;
      this.listener = listener;
    }

    private void toServer(Runnable there) {
      cluster.network.send(
          host,
          node.host,
          () -> {
            server = server == null ? node.host.process() : server;
            if (server != null && server.equals(node.host.process())) {
              server.execute(there);
            } else {
              back(() -> listener.ended(End.LOST, "reset"));
            }
          });
    }

    private void back(Runnable here) {
      cluster.network.send(node.host, host, here);
    }

    boolean isClosed() {
      return closed || !process.equals(host.process());
    }

    void tellIfNews(Notice notice) {
      if (!notice.equals(told)) {
        tell(notice);
      }
    }

    private void tell(Notice notice) {
      told = notice;
      back(() -> listener.noticed(notice));
    }

    @Override
    public void send(long id, Call call, boolean relay) {
      toServer(
          () ->
              node.serve(
                  relay ? cluster.urls() : List.of(),
                  actions.get(Integer.parseInt(call.path())),
                  reply -> back(() -> listener.answered(id, answerOf(reply)))));
    }

    @Override
    public void ping() {
      toServer(() -> tell(node.notice()));
    }

    @Override
    public void close() {
      closed = true;
    }
  }
}
