package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;

/**
 * A client's credential, as the cluster knows it. The secret itself stays with whoever drew it.
 *
 * @param name never used for another token
 * @param rights some of {@code read}, {@code submit} and {@code administer}
 * @param sha256 of the secret
 * @param team gets the new pipelines that it submits
 * @param otherTeams whose pipelines it acts on too, each as its owner
 */
public record Token(
    String name,
    String team,
    List<String> rights,
    String sha256,
    boolean revoked,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> otherTeams) {
  /** Begins the secret of a token in the log, which a coordinator that lags may not know yet. */
  public static final String PREFIX = "tmk_";

  /** Every token, oldest first. */
  public record All(List<Token> tokens) {}

  /** Says which token to revoke. */
  public record Name(String name) {}

  @JsonCreator
  public Token {
    otherTeams = otherTeams == null ? List.of() : otherTeams;
  }

  public Token(String name, String team, List<String> rights, String sha256, boolean revoked) {
    this(name, team, rights, sha256, revoked, List.of());
  }

  public List<String> teams() {
    return Stream.concat(Stream.of(team), otherTeams.stream()).distinct().toList();
  }

  public Token asRevoked() {
    return new Token(name, team, rights, sha256, true, otherTeams);
  }
}
