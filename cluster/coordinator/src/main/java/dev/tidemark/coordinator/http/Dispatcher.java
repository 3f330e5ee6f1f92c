package dev.tidemark.coordinator.http;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.service.Keyring;
import dev.tidemark.coordinator.setup.Caller;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.coordinator.store.Descriptors;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.stream.Frame;
import dev.tidemark.report.html.DashboardPages;
import dev.tidemark.verdict.BadInputException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.URIUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a request through its route: the credential first, then the body, then the action. */
final class Dispatcher extends Handler.Abstract {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);

  /** They name no other coordinator, since a stranger may see them. */
  private static final DashboardPages ERROR_PAGES = new DashboardPages(List.of());

  private static final Set<Right> STREAMERS = Set.of(Right.WORK, Right.REPLICATE);

  private final Keyring keyring;
  private final Authenticator authenticator;
  private final String ownUrl;
  private final Executor quick;
  private final Executor slow;
  private final Bodies bodies;
  private final Lanes lanes;
  private final Consumer<IOException> onDiskFailure;
  private volatile List<Route> routes = List.of();
  private volatile @Nullable LeaderRelay relay;
  private volatile Runnable onCaller = () -> {};

  Dispatcher(
      CoordinatorConfig config,
      Keyring keyring,
      Executor quick,
      Executor slow,
      Bodies bodies,
      Consumer<IOException> onDiskFailure) {
    this.bodies = bodies;
    this.keyring = keyring;
    authenticator = new Authenticator(keyring);
    ownUrl = config.self().url();
    this.quick = quick;
    lanes =
        new Lanes(Math.max(2, Math.min(4, Runtime.getRuntime().availableProcessors() / 2)), quick);
    this.slow = slow;
    this.onDiskFailure = onDiskFailure;
  }

  void serve(List<Route> all, LeaderRelay toLeader, Runnable onEachCaller) {
    relay = toLeader;
    onCaller = onEachCaller;
    routes = all;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback ends the exchange either way.
  public boolean handle(Request request, Response response, Callback callback) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    Request.addCompletionListener(request, failure -> ended.complete(true));
    Consumer<Runnable> atEnd = ended::thenRun;
    CompletableFuture<?> result =
        CompletableFuture.completedFuture(request).thenCompose(any -> route(request, atEnd));
    // A result that comes later may come under the scheduler's lock, so its reply changes threads.
    Executor replier = result.isDone() ? Runnable::run : quick;
    result
        .thenApplyAsync(value -> encode(value, atEnd), replier)
        .handleAsync(
            (value, failure) -> failure == null ? value : refuse(failure, request, response),
            replier)
        .thenAccept(value -> reply(value, response, callback))
        .whenComplete((nothing, failure) -> abortOn(failure, callback));
    return true;
  }

  /** The server is stopping, so the client is cut off and turns to another coordinator. */
  private static void abortOn(@Nullable Throwable failure, Callback callback) {
    if (failure != null) {
      callback.failed(new Request.Handler.AbortException(failure));
    }
  }

  private CompletableFuture<Object> route(Request request, Consumer<Runnable> atEnd) {
    List<String> path = Route.segments(String.valueOf(request.getHttpURI().getDecodedPath()));
    for (Route route : routes) {
      List<String> parts = route.match(request.getMethod(), path);
      if (parts != null) {
        String authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
        return route.anyOf().isEmpty() || !authenticator.mayBeNew(authorization)
            ? follow(route, parts, request, atEnd)
            : keyring
                .catchUp()
                .handle((current, failure) -> Optional.ofNullable(failure))
                .thenCompose(
                    failure ->
                        failure.isEmpty()
                            ? follow(route, parts, request, atEnd)
                            : askLeader(request, failure.get()));
      }
    }
    if (Dashboard.wantsPage(request)) {
      throw new ApiException(ApiError.Code.NOT_FOUND, "There is no page " + String.join("/", path));
    }
    throw new ApiException(
        ApiError.Code.NOT_FOUND,
        "There is no "
            + request.getMethod()
            + " "
            + String.join("/", path)
            + "; this coordinator serves /v1");
  }

  /** No body is read for an unknown token, so only a request without one is passed on. */
  private CompletableFuture<Object> askLeader(Request request, Throwable failure) {
    Origin origin = origin(request);
    Exchange empty =
        new Exchange(List.of(), Map.of(), new byte[0], Caller.NOBODY, origin.address());
    return request.getMethod().equals("GET")
        ? requireNonNull(relay).retry(request, origin, empty, failure)
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Object> follow(
      Route route, List<String> parts, Request request, Consumer<Runnable> atEnd) {
    Origin origin = origin(request);
    String authorization = request.getHeaders().get(HttpHeader.AUTHORIZATION);
    Caller caller = route.anyOf().isEmpty() ? Caller.NOBODY : admit(authorization, origin, route);
    Map<String, String> query = query(request);
    // A long action is not an idle connection; a stalled read or write still times out.
    request.addIdleTimeoutListener(timeout -> false);
    return BodyReader.read(request, bodies, atEnd)
        .thenCompose(
            body ->
                act(
                    route,
                    request,
                    origin,
                    new Exchange(parts, query, body, caller, origin.address())))
        .thenApply(
            value -> {
              // The read's barrier may have brought a revocation with it.
              if (route.method().equals("GET") && !route.anyOf().isEmpty()) {
                authenticator.admit(authorization, origin, route.anyOf());
              }
              return value;
            });
  }

  private CompletableFuture<Object> act(
      Route route, Request request, Origin origin, Exchange exchange) {
    return act(route, exchange, Runnable::run)
        .exceptionallyCompose(
            failure -> requireNonNull(relay).retry(request, origin, exchange, failure));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Giving memory back cannot fail.
  private CompletableFuture<Object> act(Route route, Exchange exchange, Executor unlessSlow) {
    CompletableFuture<Boolean> acted = new CompletableFuture<>();
    return CompletableFuture.supplyAsync(
            () -> {
              if (route.method().equals("POST")
                  && !bodies.mayParse(exchange.body(), acted::thenRun)) {
                throw new ApiException(
                    ApiError.Code.OVERLOADED, "Too many large requests are being served");
              }
              return route.action().apply(exchange);
            },
            route.slow() ? slow : unlessSlow)
        .thenCompose(Dispatcher::settle)
        .whenComplete((value, failure) -> acted.complete(true));
  }

  /** Carries out a call that came on a stream. On a coordinator's stream it is a worker's. */
  CompletableFuture<Object> act(Call call, Origin origin) {
    List<String> path = Route.segments(URIUtil.decodePath(call.path()));
    for (Route route : routes) {
      List<String> parts = route.match(call.method(), path);
      if (parts != null && route.anyOf().contains(Right.WORK)) {
        Caller caller = admit(null, origin, route);
        return act(
            route,
            new Exchange(parts, Map.of(), call.body(), caller, origin.address()),
            lanes.carrying(call.body().length));
      }
    }
    throw new ApiException(
        ApiError.Code.NOT_FOUND, "A worker has no call " + call.method() + " " + call.path());
  }

  /** What goes back on the stream. */
  CompletableFuture<Answer> answer(
      Supplier<CompletableFuture<?>> action, Consumer<Runnable> atEnd) {
    CompletableFuture<?> result =
        CompletableFuture.completedFuture(action).thenCompose(Supplier::get);
    Executor replier = result.isDone() ? Runnable::run : quick;
    return result
        .thenApplyAsync(
            value -> {
              Route.Raw raw = raw(value);
              if (raw.bytes().length > Frame.ANSWER_BYTES) {
                throw notForAStream();
              }
              return new Answer(200, raw(encode(raw, atEnd)).bytes());
            },
            replier)
        .exceptionally(
            failure -> {
              ApiError error = explain(Objects.requireNonNullElse(failure.getCause(), failure));
              return new Answer(error.code().status(), Documents.write(error));
            });
  }

  static ApiException notForAStream() {
    return new ApiException(ApiError.Code.TOO_LARGE, "Make this call without a stream");
  }

  boolean isCoordinator(Origin peer) {
    return authenticator.isCoordinator(peer);
  }

  boolean mayStream(Origin peer) {
    try {
      authenticator.admit(null, peer, STREAMERS);
      return true;
    } catch (ApiException refused) {
      return false;
    }
  }

  private Caller admit(@Nullable String authorization, Origin origin, Route route) {
    Caller caller = authenticator.admit(authorization, origin, route.anyOf());
    onCaller.run();
    return caller;
  }

  static Origin peer(Request request) {

    var tls = (EndPoint.SslSessionData) request.getAttribute(EndPoint.SslSessionData.ATTRIBUTE);
    var remote = (InetSocketAddress) request.getConnectionMetaData().getRemoteSocketAddress();
    return Origin.direct(
        remote.getAddress().getHostAddress(), tls == null ? null : tls.peerCertificates());
  }

  /** Only a coordinator may speak for another caller. */
  private Origin origin(Request request) {
    Origin peer = peer(request);
    String address = request.getHeaders().get(Call.RELAYED_FOR);
    return address != null && authenticator.isCoordinator(peer)
        ? Origin.relayed(address, request.getHeaders().get(Call.RELAYED_ISSUER))
        : peer;
  }

  private static Map<String, String> query(Request request) {
    Map<String, String> query = new HashMap<>();
    try {
      Request.extractQueryParameters(request)
          .forEach(field -> query.put(field.getName(), field.getValue()));
    } catch (RuntimeException e) {
      throw new BadInputException("The query is not percent-encoded UTF-8", e);
    }
    return query;
  }

  private static CompletableFuture<Object> settle(Object value) {
    return value instanceof CompletableFuture<?> later
        ? later.thenApply(done -> done)
        : CompletableFuture.completedFuture(value);
  }

  private Object encode(Object value, Consumer<Runnable> atEnd) {
    if (value instanceof Route.Streamed) {
      return value;
    }
    Route.Raw raw = raw(value);
    if (!bodies.mayReply(raw.bytes().length, atEnd)) {
      throw new ApiException(ApiError.Code.OVERLOADED, "Too many large replies are on their way");
    }
    return raw;
  }

  private static Route.Raw raw(Object value) {
    return value instanceof Route.Raw given
        ? given
        : new Route.Raw(Call.JSON, Documents.write(value));
  }

  private void reply(Object value, Response response, Callback callback) {
    response
        .getHeaders()
        .put("X-Content-Type-Options", "nosniff")
        .put(HttpHeader.CACHE_CONTROL, "no-store");
    if (value instanceof Route.Streamed streamed) {
      response.getHeaders().put(HttpHeader.CONTENT_TYPE, Call.BYTES);
      slow.execute(() -> stream(streamed, response, callback));
      return;
    }
    Route.Raw raw = raw(value);
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, raw.contentType());
    response.write(true, ByteBuffer.wrap(raw.bytes()), callback);
  }

  /** The stream is closed only on success, so that a failure cannot look like a whole reply. */
  private void stream(Route.Streamed streamed, Response response, Callback callback) {
    try {
      OutputStream out = new BufferedOutputStream(Content.Sink.asOutputStream(response), 256 << 10);
      streamed.writeTo(out);
      out.close();
      callback.succeeded();
    } catch (IOException | RuntimeException e) {
      LOG.warn("A streamed reply failed: {}", e.toString());
      if (response.isCommitted()) {
        callback.failed(e);
      } else {
        reply(refuse(e, response.getRequest(), response), response, callback);
      }
    }
  }

  private Object refuse(Throwable failure, Request request, Response response) {
    ApiError error =
        explain(
            failure instanceof CompletionException && failure.getCause() != null
                ? failure.getCause()
                : failure);
    response.setStatus(error.code().status());
    if (error.leader() != null) {
      response
          .getHeaders()
          .put(HttpHeader.LOCATION, error.leader() + request.getHttpURI().getPathQuery());
    }
    if (error.code() == ApiError.Code.UNAUTHENTICATED) {
      response
          .getHeaders()
          .put(HttpHeader.WWW_AUTHENTICATE, "Basic realm=\"Tidemark\", charset=\"UTF-8\"");
    }
    return Dashboard.wantsPage(request) ? Dashboard.raw(ERROR_PAGES.error(error)) : error;
  }

  private ApiError explain(Throwable failure) {
    if (failure instanceof UncheckedIOException disk) {
      IOException cause = requireNonNull(disk.getCause());
      if (Descriptors.ranOut(cause)) {
        return new ApiError(ApiError.Code.OVERLOADED, String.valueOf(cause.getMessage()), null);
      }
      onDiskFailure.accept(cause);
      return new ApiError(ApiError.Code.UNAVAILABLE, "This coordinator's disk has failed", null);
    }
    ApiError error = Refusals.of(failure, ownUrl);
    if (error.code() == ApiError.Code.INTERNAL) {
      LOG.error("A request failed", failure);
    }
    return error;
  }
}
