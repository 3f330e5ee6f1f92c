package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Founding;
import dev.tidemark.protocol.security.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The last step in setting up a cluster on real machines. */
@Command(
    name = "found",
    description =
        "Lets a new cluster's coordinators begin on their empty disks, and returns once one leads."
            + " It acts only once for a folder, so a script may repeat it.",
    footerHeading = "%nExample:%n",
    footer = "  tidemark cluster found --dir secrets")
@SuppressWarnings("NullAway.Init")
final class FoundCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "The folder that 'cluster init' made.")
  Path folder;

  @Option(
      names = "--patience",
      paramLabel = "SECONDS",
      description = "How long to wait for every coordinator to start. Default: ${DEFAULT-VALUE}.")
  int patienceSeconds = ClusterOptions.PATIENCE_SECONDS;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int seconds = Bounds.require("--patience", patienceSeconds, 0, 86_400);
    // A mistyped folder lacks the note too, and must not pass for that of a founded cluster.
    ClusterFile.read(folder.resolve(ClusterSetup.ADMIN));
    if (Founding.isDue(folder)) {
      Founding.complete(folder, Duration.ofSeconds(seconds));
      Console.OUT.println("The cluster is founded.");
    } else {
      Console.OUT.println(
          "The cluster was founded before, so nothing was done. If it has lost its disks, restore"
              + " a backup into a new 'cluster init'.");
    }
    return ExitCode.PASS;
  }
}
