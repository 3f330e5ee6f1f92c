package dev.tidemark.protocol.security;

import dev.tidemark.verdict.BadInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster, and as whom: the file behind {@code --cluster}. It refers to no other
 * file, so it fits in one CI secret.
 *
 * @param coordinators URLs; any one that answers leads to the rest
 * @param authority the certificate that signed the coordinators'
 * @param token a client's credential
 * @param identity a worker's credential
 * @param workerAuthority the certificate that signed the workers', for passing chunks among them
 */
public record ClusterFile(
    int version,
    List<String> coordinators,
    String authority,
    @Nullable String token,
    @Nullable Identity identity,
    @Nullable String workerAuthority) {

  private static final Pattern URL = Pattern.compile("https://[\\w.:\\[\\]-]+:\\d{1,5}");

  public ClusterFile {
    // A token that was pasted, or taken from a CI secret, often has white space at its ends.
    token = token == null ? null : token.replaceAll("^[\\s\\h]+|[\\s\\h]+$", "");
    SecretFiles.require(
        version,
        Map.of(
            "coordinators",
            coordinators != null && !coordinators.isEmpty(),
            "authority",
            authority != null,
            "token",
            token == null ? identity != null : !token.isEmpty()));
    if (token != null && !token.matches("\\p{Graph}+")) {
      throw new BadInputException("'token' has a space, a line break or a character beyond ASCII");
    }
    for (String url : coordinators) {
      if (url == null || !URL.matcher(url).matches()) {
        throw new BadInputException("coordinator '" + url + "' is not like https://HOST:PORT");
      }
    }
    PemFields.requireCertificates("authority", authority);
    if (workerAuthority != null) {
      PemFields.requireCertificates("workerAuthority", workerAuthority);
    }
  }

  public static ClusterFile read(Path file) {
    return SecretFiles.read(file, ClusterFile.class);
  }

  public void write(Path file) {
    SecretFiles.write(file, this);
  }

  public ClusterFile withCoordinators(List<String> urls) {
    return new ClusterFile(version, urls, authority, token, identity, workerAuthority);
  }

  public ClusterFile withIdentity(Identity own) {
    return new ClusterFile(version, coordinators, authority, token, own, workerAuthority);
  }

  public ClusterFile withoutToken() {
    return new ClusterFile(version, coordinators, authority, null, identity, workerAuthority);
  }

  public ClusterFile withAuthority(String certificates) {
    return new ClusterFile(version, coordinators, certificates, token, identity, workerAuthority);
  }

  @Override
  public String toString() {
    return "ClusterFile" + coordinators;
  }
}
