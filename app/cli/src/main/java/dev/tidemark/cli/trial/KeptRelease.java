package dev.tidemark.cli.trial;

import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.OlderHeaps;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.client.JarCache;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.trial.Harness;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a command on another harness version's run to the release that the cluster keeps for it.
 */
public final class KeptRelease {
  private static final ClusterVersion READS_SEVERAL_AUTHORITIES = new ClusterVersion(0, 7);

  private KeptRelease() {}

  /** Ends a command whose work the kept release has done. */
  public static final class Finished extends RuntimeException {
    private static final long serialVersionUID = 1;
    public final int exitCode;

    private Finished(int exitCode) {
      this.exitCode = exitCode;
    }
  }

  static Finished execute(
      ClusterClient client, String version, List<String> arguments, Scratch scratch)
      throws IOException {
    Console.note(
        "This run began on harness version %s, and this is %s. Fetching that release."
            .formatted(version, Harness.version()));
    Path launcher;
    try (JarCache cache = JarCache.forClient(scratch.resolve("harness"), client)) {
      launcher = cache.unpack(client.harness(version), scratch.resolve("release"));
    }
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    command.addAll(OlderHeaps.completed(version, arguments));
    if (!ClusterVersion.of(version).isAtLeast(READS_SEVERAL_AUTHORITIES)) {
      Path narrow = scratch.resolve("cluster.yaml");
      client
          .withLeadersAuthority()
          .ifPresent(
              file -> {
                file.write(narrow);
                redirect(command, narrow);
              });
    }
    Process process = new ProcessBuilder(command).inheritIO().start();
    scratch.own(process::destroy);
    return new Finished(process.onExit().join().exitValue());
  }

  private static void redirect(List<String> command, Path clusterFile) {
    for (int i = 1; i < command.size(); i++) {
      if (command.get(i - 1).equals("--cluster")) {
        command.set(i, clusterFile.toString());
      } else if (command.get(i).startsWith("--cluster=")) {
        command.set(i, "--cluster=" + clusterFile);
      }
    }
  }
}
