package dev.tidemark.protocol.jar;

import dev.tidemark.protocol.message.ClusterVersion;
import java.util.List;

/**
 * The digests of what a jar holds.
 *
 * @param sha256 of its files and its entries for folders, without which a job cannot list a folder
 */
public record JarContent(String filesSha256, String sha256) {
  private static final ClusterVersion FOLDERS_SINCE = new ClusterVersion(0, 8);

  static JarContent of(String filesSha256, List<String> folders) {
    return new JarContent(
        filesSha256,
        folders.isEmpty()
            ? filesSha256
            : Digests.of(List.of(filesSha256, "/", Digests.of(folders))));
  }

  /** The commits of an older release keep the digest under which their failures are saved. */
  public String forHarness(String harness) {
    ClusterVersion release = ClusterVersion.of(harness);
    return release.equals(ClusterVersion.NONE) || release.isAtLeast(FOLDERS_SINCE)
        ? sha256
        : filesSha256;
  }
}
