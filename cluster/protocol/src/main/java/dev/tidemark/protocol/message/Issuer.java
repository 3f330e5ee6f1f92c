package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.tidemark.verdict.Names;
import java.util.List;

/**
 * A certificate authority that the cluster trusts, or did.
 *
 * @param certificate as PEM text
 */
public record Issuer(Nodes signs, String certificate, boolean retired) {
  /** Whose certificates an authority signs. */
  public enum Nodes {
    COORDINATORS,
    WORKERS;

    @JsonValue
    @Override
    public String toString() {
      return Names.of(this);
    }
  }

  /** Every authority. */
  public record All(List<Issuer> authorities) {}

  public Issuer asRetired() {
    return new Issuer(signs, certificate, true);
  }
}
