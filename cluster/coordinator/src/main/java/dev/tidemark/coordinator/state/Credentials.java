package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.Token;
import dev.tidemark.protocol.security.Tls;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The tokens and authorities in the log. They are kept under the cluster's name, so a backup that
 * is restored into a new cluster lets none of the old one's callers in.
 *
 * @param revision rises by one with each change
 */
public record Credentials(long revision, List<Token> tokens, List<Issuer> authorities) {
  public static final Credentials NONE = new Credentials(0, List.of(), List.of());

  static Credentials load(Rows rows, String cluster) {
    return Objects.requireNonNullElse(rows.get(Key.credentials(cluster), Credentials.class), NONE);
  }

  void store(Change change, String cluster) {
    if (load(change, cluster).revision != revision - 1) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, "The credentials were changed meanwhile");
    }
    change.putJson(Key.credentials(cluster), this);
  }

  /** The next revision, in which these are added, or replace the entries for the same secrets. */
  public Credentials with(List<Token> newTokens, List<Issuer> newAuthorities) {
    return new Credentials(
        revision + 1,
        merge(tokens, newTokens, Token::sha256),
        merge(authorities, newAuthorities, issuer -> Tls.certificate(issuer.certificate())));
  }

  private static <T> List<T> merge(List<T> older, List<T> newer, Function<T, Object> identity) {
    Map<Object, T> merged = new LinkedHashMap<>();
    Stream.concat(older.stream(), newer.stream())
        .forEach(each -> merged.put(identity.apply(each), each));
    return List.copyOf(merged.values());
  }
}
