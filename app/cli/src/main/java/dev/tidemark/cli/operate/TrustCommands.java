package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Trust;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Whose word the cluster takes for a failure. */
final class TrustCommands {
  private TrustCommands() {}

  @Command(
      name = "witnesses",
      description = "Sets or shows how many machines must see a failure before it is saved.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster witnesses --cluster secrets/admin.yaml 1")
  @SuppressWarnings("NullAway.Init")
  static final class Witnesses implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Parameters(
        paramLabel = "N",
        arity = "0..1",
        description = "1 for a cluster whose workers are on one machine, and otherwise 2.")
    @Nullable Integer count;

    @Override
    public Integer call() {
      return apply(
          cluster,
          count == null ? null : Trust.Change.toWitnesses(Bounds.require("N", count, 1, 2)));
    }
  }

  @Command(
      name = "distrust",
      description =
          "Gives a sick machine no more trials, and drops the unconfirmed failures and the alarms"
              + " that rest on it alone.",
      sortOptions = false,
      footerHeading = "%nExample:%n",
      footer = "  tidemark cluster distrust --cluster secrets/admin.yaml build-7-3fa2c1")
  @SuppressWarnings("NullAway.Init")
  static final class Distrust implements Callable<Integer> {
    @Mixin ClusterOptions cluster;

    @Parameters(paramLabel = "MACHINE", description = "As a run or 'cluster status' names it.")
    String machine;

    @Option(names = "--undo", description = "Gives the machine trials again, once it is mended.")
    boolean undo;

    @Override
    public Integer call() {
      return apply(
          cluster, undo ? Trust.Change.restoring(machine) : Trust.Change.distrusting(machine));
    }
  }

  private static int apply(ClusterOptions cluster, Trust.@Nullable Change change) {
    try (ClusterClient client = cluster.connect()) {
      client.requireUpgraded();
      var access = client.administration().access();
      Trust trust = change == null ? access.machines() : access.change(change);
      Console.OUT.println(
          trust.witnesses() == 1
              ? "A failure is saved once one machine has seen it in two JVMs"
                  + (trust.whileAlone() ? ", until a second machine joins." : ".")
              : "A failure is saved once two machines have seen it.");
      Console.OUT.println(
          trust.distrusted().isEmpty()
              ? "No machine is distrusted."
              : "Distrusted: " + String.join(", ", trust.distrusted()));
      return ExitCode.PASS;
    }
  }
}
