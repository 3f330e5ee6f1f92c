package dev.tidemark.protocol.stream;

import dev.tidemark.protocol.security.Tls;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.transport.HttpClientTransportOverHTTP;
import org.eclipse.jetty.io.ClientConnector;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.eclipse.jetty.util.thread.ScheduledExecutorScheduler;
import org.eclipse.jetty.websocket.client.WebSocketClient;

/** Dials {@link Wire}s with Jetty. */
public final class WebSockets implements Wire.Dialer, AutoCloseable {
  /**
   * Offered by ALPN, in the clear, so that a busy coordinator can let people's handshakes go first.
   */
  public static final String YIELDS = "tidemark-worker";

  private static final int CONNECT_MILLIS = 3_000;
  private static final int THREADS = 12;
  private static final int MOST_WIRES = 100_000;

  private final WebSocketClient client;

  public WebSockets(SslContextFactory.Client tls) {
    QueuedThreadPool threads = new QueuedThreadPool(THREADS, 2);
    threads.setName("stream");
    threads.setDaemon(true);
    threads.setStopTimeout(0);
    ClientConnector connector = new ClientConnector();
    connector.setSelectors(1);
    connector.setSslContextFactory(tls);
    connector.setExecutor(threads);
    connector.setScheduler(new ScheduledExecutorScheduler("stream-timer", true));
    HttpClient http = new HttpClient(new HttpClientTransportOverHTTP(connector));
    http.setConnectTimeout(CONNECT_MILLIS);
    http.setFollowRedirects(false);
    http.setMaxConnectionsPerDestination(MOST_WIRES);
    http.setMaxRequestsQueuedPerDestination(MOST_WIRES);
    client = new WebSocketClient(http);
    client.setMaxBinaryMessageSize(Frame.ANSWER_BYTES + Frame.LINE_BYTES);
    client.setIdleTimeout(Duration.ZERO);
    client.setStopTimeout(0);
    LifeCycle.start(client);
  }

  /**
   * Host names are not checked: whoever holds a certificate of the authority is who is wanted.
   *
   * @param yields whether other callers may go first
   */
  public static SslContextFactory.Client tls(SSLContext context, boolean yields) {
    SslContextFactory.Client tls =
        new SslContextFactory.Client() {
          @Override
          public SSLParameters customize(SSLParameters parameters) {
            if (yields) {
              parameters.setApplicationProtocols(new String[] {"http/1.1", YIELDS});
            }
            return super.customize(parameters);
          }

          @Override
          protected void checkEndPointIdentificationAlgorithm() {}
        };
    tls.setSslContext(context);
    tls.setIncludeProtocols(Tls.PROTOCOL);
    tls.setEndpointIdentificationAlgorithm(null);
    return tls;
  }

  @Override
  public Wire dial(String url, Wire.Listener listener) {
    WebSocketWire wire = new WebSocketWire(listener);
    try {
      URI uri = URI.create(url.replaceFirst("https", "wss") + Frame.PATH);
      wire.awaits(client.connect(wire, uri));
    } catch (IOException | RuntimeException e) {
      wire.onWebSocketError(e);
    }
    return wire;
  }

  @Override
  public void close() {
    LifeCycle.stop(client);
  }
}
