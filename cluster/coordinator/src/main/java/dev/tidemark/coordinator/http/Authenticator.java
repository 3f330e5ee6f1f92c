package dev.tidemark.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.service.Keyring;
import dev.tidemark.coordinator.setup.Caller;
import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Token;
import java.util.Base64;
import java.util.Collections;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds out who calls: a node by its certificate, anyone else by a token. */
final class Authenticator {
  private static final String BEARER = "Bearer ";
  private static final String BASIC = "Basic ";

  private final Keyring keyring;

  Authenticator(Keyring keyring) {
    this.keyring = keyring;
  }

  boolean isCoordinator(Origin origin) {
    return Caller.COORDINATOR.equals(byCertificate(origin));
  }

  /** A follower that is yet to be upgraded names no issuer, and vouches for the worker itself. */
  private @Nullable Caller byCertificate(Origin origin) {
    if (origin.issuer() == null) {
      return origin.relayed() ? Caller.WORKER : null;
    }
    return keyring.byIssuer(origin.issuer());
  }

  /** Whether this may be a token that was made since this node last heard from a leader. */
  boolean mayBeNew(@Nullable String authorization) {
    String secret = authorization == null ? null : secretIn(authorization);
    return secret != null && secret.startsWith(Token.PREFIX) && !keyring.hasHeardOf(secret);
  }

  /**
   * Goes by what this node knows. A token that comes with a coordinator's certificate has the
   * rights of both.
   */
  Caller admit(@Nullable String authorization, Origin origin, Set<Right> anyOf) {
    Caller caller = authorization == null ? byCertificate(origin) : byToken(authorization);
    if (caller == null) {
      throw new ApiException(
          ApiError.Code.UNAUTHENTICATED,
          "The cluster does not know this credential, or has revoked it");
    }
    if (Collections.disjoint(caller.rights(), anyOf)) {
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          "This needs the right to "
              + Collections.min(anyOf)
              + ", which "
              + caller.name()
              + " does not give");
    }
    return authorization != null && isCoordinator(origin) ? caller.with(Right.REPLICATE) : caller;
  }

  private static boolean isBearer(String authorization) {
    return authorization.regionMatches(true, 0, BEARER, 0, BEARER.length());
  }

  /**
   * A browser sends a Basic password by itself, also with requests that another site makes, so a
   * token that arrives that way can only read.
   */
  private @Nullable Caller byToken(String authorization) {
    String secret = secretIn(authorization);
    Caller caller = secret == null ? null : keyring.byToken(secret);
    return caller == null || isBearer(authorization)
        ? caller
        : new Caller(
            "a password",
            caller.teams(),
            caller.rights().contains(Right.READ) ? Set.of(Right.READ) : Set.of());
  }

  private static @Nullable String secretIn(String authorization) {
    if (isBearer(authorization)) {
      return authorization.substring(BEARER.length()).strip();
    }
    if (!authorization.regionMatches(true, 0, BASIC, 0, BASIC.length())) {
      return null;
    }
    try {
      String pair =
          new String(
              Base64.getDecoder().decode(authorization.substring(BASIC.length()).strip()), UTF_8);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }
}
