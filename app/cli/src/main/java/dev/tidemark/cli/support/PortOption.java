package dev.tidemark.cli.support;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a cluster on this machine listens. */
public final class PortOption {
  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "The first coordinator's port. N coordinators take 2N ports from there. Default: free ones.")
  public @Nullable Integer port;
}
