package dev.tidemark.consensus;

import java.util.regex.Pattern;

/**
 * A voter of the group.
 *
 * @param id its lasting name: letters, digits, dots, hyphens and underscores
 * @param address the {@code host:port} that other members dial
 * @param serviceAddress where its owner serves clients; the log only carries it
 */
public record Member(String id, String address, String serviceAddress) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  public Member {
    if (!NAME.matcher(id).matches()) {
      throw new RefusedException(
          "'" + id + "' is not a member name: use up to 63 letters, digits, '.', '-' and '_'");
    }
    Addresses.check(address);
  }
}
