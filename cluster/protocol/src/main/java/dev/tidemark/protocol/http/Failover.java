package dev.tidemark.protocol.http;

import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Tls;
import java.io.IOException;
import java.security.cert.CertPathBuilderException;
import java.security.cert.CertPathValidatorException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends each call where {@link Routing} says, for as many {@link Attempts} as it takes. */
public final class Failover implements AutoCloseable {
  private static final int NODE_MILLIS = 3_000;
  private static final int ASK_EVERY_MILLIS = 1_000;

  /** An election is over sooner, and is not worth a word. */
  private static final long NOTEWORTHY_MILLIS = 5_000;

  private final Transport transport;
  private final Duration patience;
  private final Routing routing;
  private final Runnable onLongWait;
  private final AtomicBoolean waitingLong = new AtomicBoolean();
  private final Set<String> probing = ConcurrentHashMap.newKeySet();
  private final ExecutorService prober = Threads.pool("leader-probe", 8);

  public Failover(ClusterFile file, Duration patience) {
    this(file, patience, () -> {});
  }

  /**
   * @param onLongWait told once in each outage that has lasted some seconds
   */
  public Failover(ClusterFile file, Duration patience, Runnable onLongWait) {
    this.patience = patience;
    this.onLongWait = onLongWait;
    routing = new Routing(file.coordinators(), ThreadLocalRandom.current(), nowMillis());
    transport =
        new Transport(
            Tls.context(file.identity(), List.of(file.authority())), file.token(), this::suspect);
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }

  /** Returns a success, or throws {@link ApiException}. */
  public Answer call(Call call) {
    return persist(call, true);
  }

  /** As {@link #call}, for a client that learns of the other coordinators from its streams. */
  public Answer callAlone(Call call) {
    return persist(call, false);
  }

  private Answer persist(Call call, boolean touches) {
    Attempts attempts = new Attempts(routing, patience.toMillis(), nowMillis());
    while (true) {
      Answer answer = attempt(call, attempts);
      if (touches) {
        routing.toTouch(nowMillis()).forEach(url -> probe(url, status -> {}));
      }
      if (answer != null) {
        waitingLong.set(false);
        return answer;
      }
      pause(attempts.pauseMillis(ThreadLocalRandom.current(), nowMillis()));
      noteLongWait(attempts);
    }
  }

  private @Nullable Answer attempt(Call call, Attempts attempts) {
    String url = attempts.begin(nowMillis() + call.promptMillis());
    try {
      Answer answer =
          transport.sendUnless(
              url,
              call.avoiding(routing.unreachable()),
              () -> {
                noteLongWait(attempts);
                return attempts.isSpent(nowMillis());
              });
      if (answer.ok()) {
        attempts.succeeded(nowMillis());
        return answer;
      }
      attempts.refused(answer.error(), nowMillis());
    } catch (IOException e) {
      attempts.unanswered(e.getMessage() == null ? e.toString() : e.getMessage(), nowMillis());
      if (untrusted(e) && attempts.triedAll()) {
        throw new ApiException(
            ApiError.Code.UNAUTHENTICATED,
            url
                + " has a certificate that the cluster file's authority does not vouch for ("
                + e.getMessage()
                + "). Is the file of another cluster?");
      }
    }
    return null;
  }

  private void noteLongWait(Attempts attempts) {
    if (attempts.waitedMillis(nowMillis()) >= NOTEWORTHY_MILLIS && !waitingLong.getAndSet(true)) {
      onLongWait.run();
    }
  }

  /** Whether the server's certificate is of another authority. */
  public static boolean untrusted(Throwable e) {
    Throwable cause = e instanceof SSLHandshakeException ? e.getCause() : null;
    Throwable root = cause == null ? null : cause.getCause();
    return root instanceof CertPathBuilderException || root instanceof CertPathValidatorException;
  }

  private void pause(long millis) {
    try {
      if (transport.closed() || Thread.interrupted()) {
        throw new InterruptedException();
      }
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      if (!transport.closed()) {
        Thread.currentThread().interrupt();
      }
      throw new ApiException(ApiError.Code.UNAVAILABLE, "The call was interrupted");
    }
  }

  private void suspect(String suspect) {
    for (String url : routing.toProbe(suspect, nowMillis())) {
      probe(
          url,
          status -> {
            if (routing.leaves(suspect, url, status.leader())) {
              transport.abandon(suspect);
            }
          });
    }
  }

  /** In the background, and at most one at a time to each. */
  private void probe(String url, Consumer<NodeStatus> then) {
    if (probing.add(url)) {
      try {
        prober.execute(
            () -> {
              long startMillis = nowMillis();
              try {
                NodeStatus status = node(url, Routing.PROBE_MILLIS);
                routing.probeTook(url, nowMillis() - startMillis, nowMillis());
                then.accept(status);
              } catch (ApiException e) {
                if (e.code() == ApiError.Code.OVERLOADED
                    || routing.answeredSince(url, startMillis)) {
                  routing.turnedAway(url, nowMillis());
                } else {
                  routing.probed(url, null, nowMillis());
                }
              } finally {
                probing.remove(url);
              }
            });
      } catch (RejectedExecutionException e) {
        // Closed.
      }
    }
  }

  /** Asks one coordinator about itself, once, and learns of the members that it knows. */
  public NodeStatus node(String url) {
    NodeStatus status = node(url, NODE_MILLIS);
    routing.learn(status.members());
    return status;
  }

  private NodeStatus node(String url, int withinMillis) {
    NodeStatus status = once(url, Call.get("/v1/node").within(withinMillis)).as(NodeStatus.class);
    routing.probed(url, status, nowMillis());
    return status;
  }

  /** Sends a call to one coordinator, leader or not. */
  public Answer once(String url, Call call) {
    return once(
        url, call, (status, body) -> new Answer(status, body.readNBytes(Limits.REQUEST_BYTES)));
  }

  public Answer once(String url, Call call, Transport.Reader<Answer> reader) {
    // It is meant for this one, so it must not be moved when it is slow.
    return send(url, call.unhurried(), () -> false, reader);
  }

  /**
   * Sends the leader a call whose answer may take hours. While no byte comes, the call ends if
   * another leads, if the leader has restarted, or if for as long as the patience it has not said
   * that it is still at work.
   *
   * @param leader what the leader has just said of itself
   * @param atWork asks the coordinator at a URL whether it has reason to be silent
   */
  public Answer stream(
      NodeStatus leader, Call call, Predicate<String> atWork, Transport.Reader<Answer> reader) {
    String url = leader();
    long limitMillis = Math.max(patience.toMillis(), NODE_MILLIS);
    AtomicLong heardMillis = new AtomicLong();
    AtomicLong askedMillis = new AtomicLong(nowMillis() - NODE_MILLIS);
    AtomicBoolean restarted = new AtomicBoolean();
    BooleanSupplier spent =
        () -> {
          long sinceAskedMillis = nowMillis() - askedMillis.get();
          if (sinceAskedMillis >= NODE_MILLIS) {
            heardMillis.set(nowMillis()); // The silence has only just begun.
          }
          if (sinceAskedMillis >= ASK_EVERY_MILLIS) {
            askedMillis.set(nowMillis());
            probe(
                url,
                status -> {
                  restarted.set(
                      status.id().equals(leader.id()) && status.start() != leader.start());
                  if (atWork.test(url)) {
                    heardMillis.set(nowMillis());
                  }
                });
          }
          return restarted.get() || nowMillis() - heardMillis.get() > limitMillis;
        };
    return send(url, call, spent, reader);
  }

  private Answer send(
      String url, Call call, BooleanSupplier spent, Transport.Reader<Answer> reader) {
    try {
      Answer answer = transport.send(url, call, spent, reader);
      if (!answer.ok()) {
        throw new ApiException(answer.error().code(), answer.error().message());
      }
      return answer;
    } catch (IOException e) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, url + ": " + e.getMessage());
    }
  }

  public void turnTo(String url) {
    String former = routing.target();
    if (!former.equals(url)) {
      routing.moveOn(former, url);
      transport.abandon(former);
    }
  }

  /** Every coordinator that is known of. */
  public List<String> urls() {
    return routing.urls();
  }

  /** The coordinator that the next call goes to. */
  public String leader() {
    return routing.target();
  }

  @Override
  public void close() {
    transport.close();
    prober.shutdownNow();
  }
}
