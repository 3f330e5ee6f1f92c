package dev.tidemark.coordinator.http;

import dev.tidemark.coordinator.service.Keyring;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.coordinator.store.Descriptors;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.security.Tls;
import dev.tidemark.protocol.stream.Notice;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Jetty, speaking only TLS. It is made ready at once, and listens when it is given its routes. */
public final class ApiServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
  private static final int QUICK_THREADS = 48;
  private static final int SLOW_THREADS = 128;
  private static final int BACKLOG = 4_096;
  private static final int MOST_HANDSHAKES = 8;

  /** An idle one holds 10 KB, so all of them take at most a third of the heap. */
  private static final int HEAP_BYTES_PER_CONNECTION = 32 << 10;

  private final Server server;
  private final ServerConnector connector;
  private final Dispatcher dispatcher;
  private final StreamServer streams;
  private final ExecutorService slow = Threads.pool("api-blocking", SLOW_THREADS);

  /**
   * @param spool a folder for the bodies of requests that memory has no room for
   */
  public ApiServer(
      CoordinatorConfig config,
      Keyring keyring,
      Path spool,
      BooleanSupplier diskHasRoom,
      Consumer<IOException> onDiskFailure)
      throws IOException {
    QueuedThreadPool quick = new QueuedThreadPool(QUICK_THREADS, 4);
    quick.setName("api");
    quick.setDaemon(true);
    quick.setStopTimeout(0);
    server = new Server(quick, new ScheduledExecutorScheduler("api-timer", true), null);
    Bodies bodies = new Bodies(Runtime.getRuntime().maxMemory(), spool, diskHasRoom, quick);
    dispatcher = new Dispatcher(config, keyring, quick, slow, bodies, onDiskFailure);
    streams = new StreamServer(dispatcher);
    server.setHandler(streams);

    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(Tls.context(config.identity(), keyring.trust(Issuer.Nodes.values())));
    tls.setIncludeProtocols(Tls.PROTOCOL);
    tls.setWantClientAuth(true);
    HttpConfiguration http = new HttpConfiguration();
    http.setSendServerVersion(false);
    http.setSendDateHeader(false);
    // Each connection would keep a table of 100 KB for its few headers.
    http.setHeaderCacheSize(0);
    http.addCustomizer(new SecureRequestCustomizer(false));
    connector =
        new Doorway(
            server,
            (int)
                Math.min(
                    Descriptors.CONNECTIONS,
                    Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION),
            () ->
                Math.max(
                    1, Math.min(MOST_HANDSHAKES, Runtime.getRuntime().availableProcessors() / 2)),
            new SslConnectionFactory(tls, "http/1.1"),
            new HttpConnectionFactory(http));
    Member bound = config.bound();
    connector.setHost(bound.host());
    connector.setPort(bound.apiPort());
    connector.setAcceptQueueSize(BACKLOG);

    // A port that is taken is reported at once.
    try (ServerSocket trial = new ServerSocket()) {
      trial.setReuseAddress(true);
      trial.bind(new InetSocketAddress(bound.host(), bound.apiPort()));
    } catch (IOException e) {
      throw cannotListen(e);
    }
    try {
      tls.start();
      server.start();
    } catch (Exception e) {
      throw cannotListen(e);
    }
  }

  /**
   * @param onEachCaller told of every request that comes with a valid credential
   */
  public void serve(
      List<Route> routes, LeaderRelay relay, Supplier<Notice> notice, Runnable onEachCaller)
      throws IOException {
    dispatcher.serve(routes, relay, onEachCaller);
    streams.serve(new StreamServer.Node(notice, relay.streams));
    try {
      server.addConnector(connector);
      connector.start();
      server.manage(connector);
    } catch (Exception e) {
      throw cannotListen(e);
    }
  }

  private IOException cannotListen(Exception e) {
    close();
    Throwable cause = e.getCause() == null ? e : e.getCause();
    return new IOException(
        "Cannot listen on %s:%d: %s"
            .formatted(connector.getHost(), connector.getPort(), cause.getMessage()),
        e);
  }

  @Override
  public void close() {
    try {
      server.stop();
    } catch (Exception e) {
      LOG.warn("The HTTP server did not stop cleanly", e);
    }
    slow.shutdownNow();
  }
}
