package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.CoordinatorConfig;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.verdict.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change the set of coordinators. */
@SuppressWarnings("NullAway.Init")
final class MembershipCommands {
  private static final String NEWCOMER =
      Addresses.HELP + " In a folder of 'cluster up', NAME alone is enough.";

  private MembershipCommands() {}

  /** One coordinator leaves, one comes, or both. It needs the cluster's signing keys. */
  abstract static class Change implements Callable<Integer> {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        required = true,
        description = "The folder that 'cluster init' or 'cluster up' made.")
    Path folder;

    int change(@Nullable String leaver, @Nullable String newcomer)
        throws IOException, InterruptedException {
      new Membership(folder).change(leaver, newcomer);
      return ExitCode.PASS;
    }
  }

  @Command(
      name = "add",
      description = "Adds a coordinator: makes its file, waits for it, and gives it a vote.",
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster add --dir secrets f=host-f")
  static final class Add extends Change {
    @Parameters(paramLabel = Addresses.LABEL, description = NEWCOMER)
    String newcomer;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return change(null, newcomer);
    }
  }

  @Command(
      name = "remove",
      description = "Removes a coordinator, whether it is running or not.",
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster remove --dir secrets d")
  static final class Remove extends Change {
    @Parameters(paramLabel = "NAME", description = "The coordinator to remove.")
    String leaver;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return change(leaver, null);
    }
  }

  @Command(
      name = "replace",
      description = "Adds one coordinator in place of another.",
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster replace --dir secrets b f=host-f")
  static final class Replace extends Change {
    @Parameters(index = "0", paramLabel = "OLD", description = "The coordinator to remove.")
    String leaver;

    @Parameters(index = "1", paramLabel = Addresses.LABEL, description = NEWCOMER)
    String newcomer;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return change(leaver, newcomer);
    }
  }

  @Command(
      name = "declare-gone",
      description = {
        "Tells restarted coordinators to stop waiting for one that will never return.",
        "Verdicts that only it and a lost disk held are given up, so be sure that it is gone."
      },
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster declare-gone --cluster secrets/admin.yaml b")
  static final class DeclareGone implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "NAME", description = "The coordinator that is gone.")
    String name;

    @Option(
        names = "--config",
        paramLabel = "FILE",
        description =
            "Any member's coordinator.yaml, whose key is needed too. Default: one in a folder beside --cluster.")
    @Nullable Path config;

    Path membersFile() throws IOException {
      if (config != null) {
        return config;
      }
      try (Stream<Path> beside = Files.list(cluster.file().toAbsolutePath().resolveSibling(""))) {
        return beside
            .map(folder -> folder.resolve(ClusterSetup.COORDINATOR))
            .filter(Files::exists)
            // The file of a member that was removed elsewhere stays, and no rotation renews it.
            .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
            .orElseThrow(
                () ->
                    new BadInputException(
                        "Without a majority, no node can tell whether a token still holds. Name a member's coordinator.yaml with --config."));
      }
    }

    @Override
    public Integer call() throws IOException {
      ClusterFile admin = ClusterFile.read(cluster.file());
      try (ClusterClient client =
          cluster.connect(admin.withIdentity(CoordinatorConfig.read(membersFile()).identity()))) {
        List<String> told = client.administration().declareGone(name);
        Console.OUT.println("Told " + String.join(", ", told) + ". Now remove or replace it.");
        return ExitCode.PASS;
      }
    }
  }
}
