package dev.tidemark.coordinator.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.protocol.jar.Digests;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Token;
import java.util.List;

/** A token's rights. Coordinators keep only its digest. */
public record Grant(String name, String tokenSha256, List<Right> rights) {

  public Grant {
    SubmissionRules.checkDigest(tokenSha256);
    SubmissionRules.require(rights != null, "The grant '" + name + "' has no 'rights'");
  }

  /** Every team gets the dashboard's token, so that one is of no team. */
  public Token token() {
    boolean everybodys = ClusterSetup.READER.equals(name) && !rights.contains(Right.SUBMIT);
    return new Token(
        String.valueOf(name),
        everybodys ? Team.NONE : Team.DEFAULT,
        rights.stream().map(Right::toString).toList(),
        tokenSha256,
        false);
  }

  public static String digest(String token) {
    return Digests.of(token.getBytes(UTF_8));
  }
}
