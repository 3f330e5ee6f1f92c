package dev.tidemark.coordinator.http;

import dev.tidemark.coordinator.service.Leadership;
import dev.tidemark.protocol.http.TurnedAway;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ssl.SslHandshakeListener;
import org.eclipse.jetty.server.ConnectionFactory;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.IO;
import org.jspecify.annotations.Nullable;

/**
 * A connector that lets only a few TLS handshakes be under way, and only so many connections be
 * open. A handshake costs as much as a hundred requests, so a crowd's would starve the callers that
 * are already in, who would then give up and join the crowd.
 *
 * <p>The newest in line goes first, since its caller is surely still waiting. One that has waited
 * for a second is {@link TurnedAway}, sooner than its caller would take this node for cut off.
 *
 * <p>A worker's stream says so in its hello. It goes after everyone else, and never takes the last
 * tenth of the connections.
 */
final class Doorway extends ServerConnector {
  private static final long IDLE_MILLIS = 120_000;
  private static final long IDLE_WHEN_FULL_MILLIS = 10_000;
  private static final long WAIT_MILLIS = 1_000;

  /** By then a handshake that waits for its client is no longer counted. */
  private static final long TURN_MILLIS = 500;

  private static final int MOST_TURNS = 64;
  private static final long LOOK_MILLIS = 5;

  /** A handshake under way. */
  private static final class Turn {
    final long sinceMillis;
    @Nullable EndPoint endPoint;

    Turn(long sinceMillis) {
      this.sinceMillis = sinceMillis;
    }

    boolean computes() {
      return endPoint == null || !endPoint.isFillInterested();
    }

    boolean isOver(long nowMillis) {
      boolean late = nowMillis - sinceMillis > TURN_MILLIS;
      return endPoint == null ? late : !endPoint.isOpen() || (late && !computes());
    }
  }

  private final int mostConnections;
  private final IntSupplier mostComputing;
  private final Deque<Arrival> line = new ArrayDeque<>();
  private final Map<Object, Turn> turns = new HashMap<>();
  private final Map<Object, ByteBuffer> hellos = new WeakHashMap<>();
  private boolean looking;

  /**
   * @param mostComputing how many handshakes may be using a core when another is let in
   */
  Doorway(
      Server server,
      int mostConnections,
      IntSupplier mostComputing,
      ConnectionFactory... factories) {
    super(server, 1, 2, factories);
    this.mostConnections = mostConnections;
    this.mostComputing = mostComputing;
    setIdleTimeout(IDLE_MILLIS);
    addBean(
        new SslHandshakeListener() {
          @Override
          public void handshakeSucceeded(Event event) {
            endTurn(event);
          }

          @Override
          public void handshakeFailed(Event event, Throwable failure) {
            endTurn(event);
          }
        });
  }

  @Override
  public void accept(int acceptor) throws IOException {
    if (getTransport() instanceof ServerSocketChannel listening && listening.isOpen()) {
      SocketChannel channel = listening.accept();
      try {
        channel.configureBlocking(false);
        channel.socket().setTcpNoDelay(true);
      } catch (IOException alreadyGone) {
        channel.close();
        return;
      }
      join(channel);
    }
  }

  private synchronized void join(SocketChannel channel) {
    Arrival arrival = new Arrival(channel, Leadership.monotonicMillis());
    arrival.listen();
    line.addLast(arrival);
    advance();
  }

  @Override
  protected synchronized void onEndPointOpened(EndPoint endPoint) {
    super.onEndPointOpened(endPoint);
    ByteBuffer hello = hellos.remove(endPoint.getTransport());
    if (hello != null && endPoint.getConnection() instanceof Connection.UpgradeTo tls) {
      tls.onUpgradeTo(hello);
    }
    Turn turn = turns.get(endPoint.getTransport());
    if (turn != null) {
      turn.endPoint = endPoint;
    }
  }

  private synchronized void endTurn(SslHandshakeListener.Event event) {
    Object transport = event.getEndPoint();
    while (transport instanceof EndPoint layer) {
      transport = layer.getTransport();
    }
    turns.remove(transport);
    advance();
  }

  private synchronized void look() {
    looking = false;
    line.forEach(Arrival::listen);
    advance();
  }

  private void advance() {
    long nowMillis = Leadership.monotonicMillis();
    turns.values().removeIf(turn -> turn.isOver(nowMillis));
    long cores = mostComputing.getAsInt() - turns.values().stream().filter(Turn::computes).count();
    int room = mostConnections - getConnectedEndPoints().size();
    shortenIdleness(room < mostConnections / 10);
    while (!line.isEmpty() && room > 0 && cores > 0 && turns.size() < MOST_TURNS) {
      Arrival next = takeNext(room <= mostConnections / 10);
      if (next == null) {
        break;
      }
      SocketChannel channel = next.channel;
      next.hello().ifPresent(hello -> hellos.put(channel, hello));
      turns.put(channel, new Turn(nowMillis));
      cores--;
      room--;
      getSelectorManager().accept(channel);
    }
    while (line.size() > Math.max(0, room)
        || (!line.isEmpty() && nowMillis - line.getFirst().sinceMillis >= WAIT_MILLIS)) {
      turnAway(line.removeFirst().channel);
    }
    if (!looking && (!line.isEmpty() || getIdleTimeout() != IDLE_MILLIS)) {
      looking = true;
      getScheduler().schedule(this::look, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private @Nullable Arrival takeNext(boolean nearlyFull) {
    for (Iterator<Arrival> newestFirst = line.descendingIterator(); newestFirst.hasNext(); ) {
      Arrival arrival = newestFirst.next();
      if (arrival.goesFirst()) {
        newestFirst.remove();
        return arrival;
      }
    }
    return nearlyFull ? null : line.removeLast();
  }

  /** Connections that nobody uses make way when few are left. */
  private void shortenIdleness(boolean nearlyFull) {
    long millis = nearlyFull ? IDLE_WHEN_FULL_MILLIS : IDLE_MILLIS;
    if (millis != getIdleTimeout()) {
      setIdleTimeout(millis);
      getExecutor()
          .execute(
              () -> getConnectedEndPoints().forEach(each -> each.setIdleTimeout(getIdleTimeout())));
    }
  }

  private static void turnAway(SocketChannel channel) {
    try (channel) {
      // With the client's hello unread, closing would reset the connection.
      channel.read(ByteBuffer.allocate(4 << 10));
      channel.write(TurnedAway.alert());
    } catch (IOException e) {
      // The caller has gone.
    }
  }

  @Override
  protected void doStop() throws Exception {
    super.doStop();
    synchronized (this) {
      line.forEach(waiting -> IO.close(waiting.channel));
      line.clear();
    }
  }
}
