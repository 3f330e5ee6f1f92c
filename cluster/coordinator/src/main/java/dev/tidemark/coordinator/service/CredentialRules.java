package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.setup.Caller;
import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.coordinator.state.Credentials;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.message.Token;
import dev.tidemark.protocol.security.Tls;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an administrator may change. Each method returns the entries to save, and none for a repeat.
 *
 * @param all those of the leader's file and of the log
 */
record CredentialRules(Credentials all) {
  private static final int TOKENS = 5_000;
  private static final int AUTHORITIES = 500;
  private static final int CERTIFICATE_CHARACTERS = 4_000;
  private static final List<String> RIGHTS =
      Stream.of(Right.READ, Right.SUBMIT, Right.ADMINISTER, Right.METRICS)
          .map(Right::toString)
          .toList();

  static void checkName(String what, @Nullable String name) {
    SubmissionRules.require(
        name != null && name.matches("[A-Za-z0-9][\\w.-]{0,62}"),
        "'%s' is not a %s's name: use up to 63 letters, digits, '.', '-' and '_'"
            .formatted(name, what));
  }

  List<Token> grant(Token token, Set<String> teams) {
    checkName("token", token.name());
    token.teams().forEach(team -> checkName("team", team));
    SubmissionRules.checkDigest(token.sha256());
    SubmissionRules.require(
        token.rights() != null
            && !token.rights().isEmpty()
            && token.rights().size() <= RIGHTS.size()
            && RIGHTS.containsAll(token.rights()),
        "A token's rights must be some of " + RIGHTS + ", not " + token.rights());
    SubmissionRules.require(!token.revoked(), "A new token cannot be revoked already");
    for (String team : token.teams()) {
      if (!teams.contains(team)) {
        throw new ApiException(
            ApiError.Code.NOT_FOUND,
            "There is no team '%s'. The teams are %s, and 'tidemark cluster team set' makes one."
                .formatted(team, teams));
      }
    }
    if (all.tokens().contains(token)) {
      return List.of();
    }
    for (Token other : all.tokens()) {
      refuseIf(
          other.name().equals(token.name()),
          "The name '" + token.name() + "' is taken, and stays so when its token is revoked.");
      refuseIf(
          other.sha256().equals(token.sha256()),
          "Token '" + other.name() + "' has the same secret.");
    }
    SubmissionRules.limit("The cluster", all.tokens().size() + 1L, TOKENS, "tokens");
    return List.of(token);
  }

  List<Token> revoke(String name) {
    List<Token> named = all.tokens().stream().filter(token -> token.name().equals(name)).toList();
    if (named.isEmpty()) {
      throw new ApiException(ApiError.Code.NOT_FOUND, "There is no token '" + name + "'");
    }
    refuseIf(
        all.tokens().stream()
            .filter(token -> !token.revoked() && !named.contains(token))
            .noneMatch(token -> Caller.of(token).rights().contains(Right.ADMINISTER)),
        "'" + name + "' is the last token that can administer. Create another first.");
    return named.stream().filter(token -> !token.revoked()).map(Token::asRevoked).toList();
  }

  List<Issuer> trust(Issuer issuer) {
    if (isTrusted(issuer)) {
      return List.of();
    }
    // A caller's rights go by the name of its certificate's issuer.
    refuseIf(
        all.authorities().stream().map(Keyring::nameOf).anyMatch(Keyring.nameOf(issuer)::equals),
        "The cluster has, or has retired, an authority named " + Keyring.nameOf(issuer) + ".");
    SubmissionRules.limit("The cluster", all.authorities().size() + 1L, AUTHORITIES, "authorities");
    // The present ones go into the log too, so that the overlap does not rest on the nodes' files.
    return Stream.concat(all.authorities().stream(), Stream.of(issuer)).toList();
  }

  /**
   * @param logged the authorities in the order in which the log got them
   */
  List<Issuer> trustOnly(Issuer kept, List<Issuer> logged) {
    refuseIf(
        !isTrusted(kept),
        "The cluster does not trust the authority that is to stay. Rotate first.");
    refuseIf(
        logged.stream()
            .filter(other -> other.signs() == kept.signs() && !other.retired())
            .reduce((older, newer) -> newer)
            .filter(newest -> !isSame(newest, kept))
            .isPresent(),
        "The cluster has a newer authority than the one that is to stay. Use the authority.yaml that the last 'rotate' wrote, or rotate again.");
    return all.authorities().stream()
        .filter(other -> other.signs() == kept.signs() && !other.retired() && !isSame(other, kept))
        .map(Issuer::asRetired)
        .toList();
  }

  private boolean isTrusted(Issuer issuer) {
    SubmissionRules.require(
        issuer.signs() != null && issuer.certificate() != null && !issuer.retired(),
        "An authority needs 'signs' and 'certificate', and must not be retired");
    SubmissionRules.limit(
        "The certificate", issuer.certificate().length(), CERTIFICATE_CHARACTERS, "characters");
    SubmissionRules.require(
        Tls.split(issuer.certificate()).size() == 1
            && Tls.certificate(issuer.certificate()).getBasicConstraints() >= 0,
        "'certificate' must be one certificate, of an authority");
    return all.authorities().stream().anyMatch(other -> !other.retired() && isSame(other, issuer));
  }

  private static boolean isSame(Issuer one, Issuer other) {
    return one.signs() == other.signs()
        && Tls.certificate(one.certificate()).equals(Tls.certificate(other.certificate()));
  }

  private static void refuseIf(boolean conflict, String message) {
    if (conflict) {
      throw new ApiException(ApiError.Code.CONFLICT, message);
    }
  }
}
