package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.coordinator.setup.ClusterSetup;
import dev.tidemark.coordinator.setup.Rotation;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Issuer;
import dev.tidemark.protocol.security.ClusterFile;
import dev.tidemark.protocol.security.Tls;
import dev.tidemark.report.text.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The two steps of a {@link Rotation}, and what the operator does after each. */
@Command(
    name = "authority",
    description = "Replaces a certificate authority while the cluster serves.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      AuthorityCommands.Rotate.class,
      AuthorityCommands.Retire.class,
      AuthorityCommands.Show.class
    })
final class AuthorityCommands {
  private interface Step {
    void take(Rotation rotation) throws IOException;
  }

  @SuppressWarnings("NullAway.Init")
  static final class Which {
    @Option(
        names = "--dir",
        paramLabel = "DIR",
        required = true,
        description = "The folder with authority.yaml and admin.yaml. Its files are rewritten.")
    Path folder;

    @Parameters(paramLabel = "NODES", description = "Whose authority: workers or coordinators.")
    Issuer.Nodes nodes;

    private int take(Step step, String thenForWorkers, String thenForCoordinators)
        throws IOException {
      ClusterFile admin = ClusterFile.read(folder.resolve(ClusterSetup.ADMIN));
      try (ClusterClient client =
          new ClusterClient(admin, Duration.ofSeconds(ClusterOptions.PATIENCE_SECONDS))) {
        client.requireUpgraded();
        step.take(new Rotation(folder, nodes, admin, client.administration()));
      }
      Console.OUT.println(
          (nodes == Issuer.Nodes.WORKERS ? thenForWorkers : thenForCoordinators)
              .replace("DIR", folder.toString()));
      return ExitCode.PASS;
    }
  }

  @Command(
      name = "rotate",
      description = "Makes a new authority. The cluster trusts the old one too, until 'retire'.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster authority rotate --dir secrets workers")
  @SuppressWarnings("NullAway.Init")
  static final class Rotate implements Callable<Integer> {
    @Mixin Which which;

    @Override
    public Integer call() throws IOException {
      return which.take(
          Rotation::begin,
"""
The cluster trusts the workers' old and new authority. Next:
  1. Restart each worker with the new DIR/worker.yaml.
  2. tidemark cluster authority retire --dir DIR workers""",
"""
The cluster trusts the coordinators' old and new authority, and DIR/ca.pem holds both. Next:
  1. Give every client and browser that as its 'authority', and restart each worker with it.
     The files that 'cluster init' wrote in DIR have it; those from 'token create' do not.
  2. Restart the coordinators one at a time, each with only 'authority' from its file in DIR.
            3. Restart them one at a time again, now with 'identity' too.
            4. tidemark cluster authority retire --dir DIR coordinators""");
    }
  }

  @Command(
      name = "retire",
      description = "Ends the overlap: only the newest authority is trusted from now on.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster authority retire --dir secrets workers")
  @SuppressWarnings("NullAway.Init")
  static final class Retire implements Callable<Integer> {
    @Mixin Which which;

    @Override
    public Integer call() throws IOException {
      return which.take(
          Rotation::finish,
          "Only workers with the newest DIR/worker.yaml are let in. Copy 'workerAuthority' from each coordinator's file in DIR to its host, so that this also holds on an empty disk.",
          "The coordinators trust only their newest authority. Copy 'authority' from the files in DIR to every client, worker and coordinator, so that they drop the old one too.");
    }
  }

  @Command(
      name = "list",
      description = "Shows the authorities that the cluster trusts, or has retired.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster authority list --cluster secrets/admin.yaml")
  @SuppressWarnings("NullAway.Init")
  static final class Show implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Override
    public Integer call() {
      try (ClusterClient client = cluster.connect()) {
        Table table = new Table(List.of("signs", "state", "authority"));
        for (Issuer issuer : client.administration().access().authorities()) {
          table.add(
              List.of(
                  issuer.signs().toString(),
                  issuer.retired() ? "retired" : "trusted",
                  Tls.certificate(issuer.certificate()).getSubjectX500Principal().getName()));
        }
        Console.OUT.print(table.render(Console.style()));
        return ExitCode.PASS;
      }
    }
  }
}
