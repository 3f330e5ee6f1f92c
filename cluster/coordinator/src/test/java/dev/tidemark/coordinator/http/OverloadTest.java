package dev.tidemark.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.coordinator.TestCluster;
import dev.tidemark.coordinator.service.Keyring;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Transport;
import dev.tidemark.protocol.http.TurnedAway;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.security.Tls;
import dev.tidemark.protocol.stream.WebSockets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The server's bounds, made small, on real connections. */
@Timeout(120)
class OverloadTest {
  private static final int BODY_BYTES = 100_000;

  @TempDir Path folder;

  private final Server server = new Server();
  private final Deque<AutoCloseable> opened = new ArrayDeque<>();
  private final Semaphore looksAtTheDisk = new Semaphore(0);
  private final List<IOException> diskFailures = new CopyOnWriteArrayList<>();
  private volatile boolean diskHasRoom = true;
  private volatile int freeCores = 1;
  private CoordinatorConfig config;
  private Bodies bodies;
  private Doorway doorway;

  private void start(int connections) throws Exception {
    TestCluster cluster = new TestCluster(folder, 1);
    config = cluster.config(cluster.members.get(0).id());
    BooleanSupplier room =
        () -> {
          looksAtTheDisk.release();
          return diskHasRoom;
        };
    bodies = new Bodies(16 * BODY_BYTES, folder, room, Runnable::run);
    Dispatcher dispatcher =
        new Dispatcher(
            config, new Keyring(config), Runnable::run, Runnable::run, bodies, diskFailures::add);
    List<Route> routes =
        List.of(
            Route.of("PUT /echo", call -> new Route.Raw(Call.BYTES, call.body())),
            Route.of(
                "GET /file",
                call -> {
                  throw new UncheckedIOException(new IOException("chunks/ab: Too many open files"));
                }));
    LeaderRelay relay =
        new LeaderRelay(config, Tls.trustManager(List.of(config.authority())), Optional::empty);
    opened.push(relay);
    dispatcher.serve(routes, relay, () -> {});
    SslContextFactory.Server tls = new SslContextFactory.Server();
    tls.setSslContext(Tls.context(config.identity(), List.of(config.authority())));
    HttpConfiguration http = new HttpConfiguration();
    http.addCustomizer(new SecureRequestCustomizer(false));
    doorway =
        new Doorway(
            server,
            connections,
            () -> freeCores,
            new SslConnectionFactory(tls, "http/1.1"),
            new HttpConnectionFactory(http));
    doorway.setHost(config.self().host());
    server.addConnector(doorway);
    server.setHandler(dispatcher);
    server.start();
  }

  @AfterEach
  void stop() throws Exception {
    while (!opened.isEmpty()) {
      opened.pop().close();
    }
    server.stop();
  }

  private Transport transport() {
    return new Transport(Tls.context(null, List.of(config.authority())), null, url -> {});
  }

  private Answer send(Transport transport, Call call) throws IOException {
    return transport.send(
        new Member("", config.self().host(), doorway.getLocalPort(), 0).url(), call.within(60_000));
  }

  private Answer send(Call call) {
    try (Transport transport = transport()) {
      return send(transport, call);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] body() {
    byte[] bytes = new byte[BODY_BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    return bytes;
  }

  /** Sends a body's first byte, and no more. */
  private void stallAnUpload() throws IOException {
    Socket socket =
        Tls.context(null, List.of(config.authority()))
            .getSocketFactory()
            .createSocket(config.self().host(), doorway.getLocalPort());
    opened.push(socket);
    String start = "PUT /echo HTTP/1.1\r\nHost: a\r\nContent-Length: " + BODY_BYTES + "\r\n\r\nx";
    socket.getOutputStream().write(start.getBytes(UTF_8));
  }

  @Test
  void slowUploadsGoToFilesAndKeepNobodyWaiting() throws Exception {
    start(100);
    for (int i = 0; i < 10; i++) {
      stallAnUpload();
    }
    assertThat(looksAtTheDisk.tryAcquire(9, 1, TimeUnit.MINUTES)).as("nine are in files").isTrue();

    for (int i = 0; i < 5; i++) {
      assertThat(send(Call.put("/echo", body())).body()).isEqualTo(body());
    }
    assertThat(Folders.list(folder)).noneMatch(file -> file.toString().endsWith(".request"));

    diskHasRoom = false;
    assertThat(send(Call.put("/echo", body())).error().code()).isEqualTo(ApiError.Code.OVERLOADED);
    assertThat(send(Call.put("/echo", new byte[100])).ok()).isTrue();
  }

  @Test
  void aLargeReplyIsPutOffWhileOthersFillItsRoom() throws Exception {
    start(100);
    List<Runnable> ends = new ArrayList<>();
    assertThat(bodies.mayReply(2 * BODY_BYTES, ends::add)).isTrue();
    assertThat(send(Call.put("/echo", body())).error().code()).isEqualTo(ApiError.Code.OVERLOADED);

    ends.forEach(Runnable::run);
    assertThat(send(Call.put("/echo", body())).ok()).isTrue();
  }

  @Test
  void aConnectionPastTheLimitGetsA503UntilAnotherHasGone() throws Exception {
    start(3);
    for (int i = 0; i < 3; i++) {
      opened.push(new Socket(config.self().host(), doorway.getLocalPort()));
      int count = i + 1;
      TestCluster.await(
          () -> Optional.of(doorway.getConnectedEndPoints().size()).filter(n -> n == count));
    }
    Answer answer = send(Call.put("/echo", new byte[1]));
    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.error().code()).isEqualTo(ApiError.Code.OVERLOADED);

    opened.pop().close();
    TestCluster.await(() -> Optional.of(send(Call.put("/echo", new byte[1]))).filter(Answer::ok));
  }

  @Test
  void withNoCoreForAHandshakeANewcomerIsTurnedAwayAndThoseInsideAreServed() throws Exception {
    start(100);
    Call echo = Call.put("/echo", new byte[1]);
    try (Transport inside = transport()) {
      assertThat(send(inside, echo).ok()).isTrue();
      freeCores = 0;

      assertThat(send(echo).status()).isEqualTo(503);
      assertThat(send(inside, echo).ok()).isTrue();
    }
    freeCores = 1;
    assertThat(send(echo).ok()).isTrue();
  }

  @Test
  void theLastTenthOfTheConnectionsIsKeptFromWorkersStreams() throws Exception {
    start(10);
    for (int i = 0; i < 9; i++) {
      stallAnUpload();
    }
    SSLSocket stream =
        (SSLSocket)
            Tls.context(null, List.of(config.authority()))
                .getSocketFactory()
                .createSocket(config.self().host(), doorway.getLocalPort());
    opened.push(stream);
    SSLParameters parameters = stream.getSSLParameters();
    parameters.setApplicationProtocols(new String[] {WebSockets.YIELDS});
    stream.setSSLParameters(parameters);

    assertThatThrownBy(stream::startHandshake).matches(TurnedAway::caused);
    assertThat(send(Call.put("/echo", new byte[1])).ok()).isTrue();
  }

  @Test
  void aLackOfDescriptorsIsNoFailureOfTheDisk() throws Exception {
    start(100);
    assertThat(send(Call.get("/file")).error().code()).isEqualTo(ApiError.Code.OVERLOADED);
    assertThat(diskFailures).isEmpty();
  }
}
