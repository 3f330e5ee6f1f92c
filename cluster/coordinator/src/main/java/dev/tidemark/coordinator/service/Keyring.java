package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.setup.Caller;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.coordinator.setup.Grant;
import dev.tidemark.coordinator.state.Credentials;
import dev.tidemark.coordinator.state.Effects;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.security.ChangingTrust;
import dev.tidemark.protocol.security.Tls;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Whom this node lets in just now: the tokens and authorities of its file, and those of the log.
 * Where both name one, the log decides, so it can revoke what a file still grants.
 */
public final class Keyring {
  private record View(
      Credentials all,
      Set<String> digests,
      Map<String, Caller> byDigest,
      Map<X500Principal, Caller> byIssuer) {}

  private final String cluster;
  private final Credentials ofFile;
  private long revision;
  private volatile View view;
  private volatile Supplier<CompletableFuture<?>> barrier =
      () ->
          CompletableFuture.failedFuture(
              new ApiException(ApiError.Code.UNAVAILABLE, "This coordinator is starting"));

  public Keyring(CoordinatorConfig config) {
    cluster = config.cluster();
    ofFile =
        new Credentials(
            0,
            config.grants().stream().map(Grant::token).toList(),
            Stream.concat(
                    issuers(Issuer.Nodes.COORDINATORS, config.authority()),
                    issuers(Issuer.Nodes.WORKERS, config.workerAuthority()))
                .toList());
    view = viewWith(Credentials.NONE);
  }

  private static Stream<Issuer> issuers(Issuer.Nodes signs, String pem) {
    return Tls.split(pem).stream().map(one -> new Issuer(signs, one, false));
  }

  /** Keeps this up to date with the state. */
  public Effects.Listener following(Queries queries) {
    return new Effects.Listener() {
      @Override
      public void applied(Effects effects) {
        if (effects.runs().isEmpty()) {
          read(queries);
        }
      }

      @Override
      public void replaced() {
        read(queries);
      }
    };
  }

  /**
   * @param readBarrier completes once the state holds all that any coordinator has shown to anyone
   */
  public void start(Queries queries, Supplier<CompletableFuture<?>> readBarrier) {
    read(queries);
    barrier = readBarrier;
  }

  /** A state that is being filled again brings no revoked token back. */
  private synchronized void read(Queries queries) {
    Credentials saved = queries.credentials(cluster);
    if (saved.revision() > revision) {
      revision = saved.revision();
      view = viewWith(saved);
    }
  }

  private View viewWith(Credentials saved) {
    View next = new View(with(saved), new HashSet<>(), new HashMap<>(), new HashMap<>());
    next.all.tokens().forEach(token -> next.digests.add(token.sha256()));
    next.all.tokens().stream()
        .filter(token -> !token.revoked())
        .forEach(token -> next.byDigest.put(token.sha256(), Caller.of(token)));
    for (Issuer issuer : next.all.authorities()) {
      if (!issuer.retired()) {
        next.byIssuer.put(
            nameOf(issuer),
            issuer.signs() == Issuer.Nodes.WORKERS ? Caller.WORKER : Caller.COORDINATOR);
      }
    }
    return next;
  }

  static X500Principal nameOf(Issuer issuer) {
    return Tls.certificate(issuer.certificate()).getSubjectX500Principal();
  }

  String cluster() {
    return cluster;
  }

  Credentials with(Credentials saved) {
    return ofFile.with(saved.tokens(), saved.authorities());
  }

  /**
   * Completes once a token that this node has not heard of does not exist. Only a leader can tell.
   */
  public CompletableFuture<?> catchUp() {
    return barrier.get();
  }

  /** Also if it is revoked, which is for good. */
  public boolean hasHeardOf(String secret) {
    return view.digests.contains(Grant.digest(secret));
  }

  public @Nullable Caller byToken(String secret) {
    return view.byDigest.get(Grant.digest(secret));
  }

  /** Of a certificate that has passed {@link #trust}. The authority may have been retired since. */
  public @Nullable Caller byIssuer(X500Principal issuer) {
    return view.byIssuer.get(issuer);
  }

  /** Trusts the authorities that these nodes have at each handshake. */
  public X509TrustManager trust(Issuer.Nodes... nodes) {
    Set<Issuer.Nodes> wanted = Set.of(nodes);
    return new ChangingTrust(
        () ->
            view.all.authorities().stream()
                .filter(issuer -> !issuer.retired() && wanted.contains(issuer.signs()))
                .map(Issuer::certificate)
                .toList());
  }
}
