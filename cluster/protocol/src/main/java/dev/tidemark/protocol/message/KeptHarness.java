package dev.tidemark.protocol.message;

import java.util.List;

/**
 * A release as the cluster keeps it, so that the commits that began on its harness version can be
 * replayed after an upgrade.
 *
 * @param archive the release's launcher, libraries and Flink hosts, in chunks like any jar
 */
public record KeptHarness(String version, Jar archive) {

  /** The versions that a cluster keeps. */
  public record Versions(List<String> kept) {}
}
