package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.cli.support.Scratch;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.jar.ReleaseArchive;
import dev.tidemark.protocol.message.KeptHarness;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Gives a cluster a release that none of its coordinators has kept. */
@Command(
    name = "add-harness",
    description =
        "Keeps another release in the cluster, so that the commits that began on its harness"
            + " version can be replayed. Coordinators keep their own release.",
    footerHeading = "%nExample:%n",
    footer = "  tidemark cluster add-harness --cluster secrets/admin.yaml /opt/tidemark-0.4.0")
@SuppressWarnings("NullAway.Init")
final class AddHarnessCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Parameters(paramLabel = "RELEASE", description = "The folder that holds bin/tidemark.")
  Path release;

  @Override
  public Integer call() throws IOException {
    String version = harnessVersion();
    ReleaseArchive.requireWhole(release, version);
    try (Scratch scratch = Scratch.create();
        ClusterClient client = cluster.connect()) {
      KeptHarness before =
          client.harnesses().kept().contains(version) ? client.harness(version) : null;
      // Even if there is one, since that may be only a part of this.
      client
          .administration()
          .keepHarness(version, ReleaseArchive.pack(release, scratch.resolve("archive")));
      boolean same = client.harness(version).equals(before);
      Console.OUT.println(
          "The cluster " + (same ? "already" : "now") + " keeps harness " + version + ".");
      return ExitCode.PASS;
    }
  }

  private String harnessVersion() throws IOException {
    Path launcher = ReleaseArchive.launcher(release);
    if (!Files.isExecutable(launcher)) {
      throw new BadInputException(
          release + " is not an unpacked release of Tidemark: it has no bin/tidemark to run.");
    }
    Process process =
        new ProcessBuilder(launcher.toString(), "--version")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (Reader output = process.inputReader();
        Scanner words = new Scanner(output)) {
      return words
          .findAll("\\(harness (\\S+)\\)")
          .findFirst()
          .orElseThrow(() -> new BadInputException(launcher + " --version names no harness."))
          .group(1);
    }
  }
}
