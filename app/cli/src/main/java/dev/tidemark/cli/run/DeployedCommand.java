package dev.tidemark.cli.run;

import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Tells the cluster what runs in production. The exit code is that of the request. */
@Command(
    description =
        "Marks the commit that runs in production, after a deployment or a rollback. 'run --upgrade-from-deployed' upgrades from it.",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  tidemark deployed --cluster client.yaml --pipeline spend --commit \"$GIT_SHA\"")
@SuppressWarnings("NullAway.Init")
public final class DeployedCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;

  @Option(
      names = "--pipeline",
      paramLabel = "NAME",
      required = true,
      description = "The spec's pipeline.name.")
  String pipeline;

  @Option(
      names = "--commit",
      paramLabel = "LABEL",
      required = true,
      description = "The label under which that build ran on the cluster.")
  String label;

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    try (ClusterClient client = cluster.connect()) {
      client.requireUpgraded();
      Deployment now = client.markDeployed(pipeline, label);
      Console.OUT.println(
          json
              ? Json.MAPPER.writeValueAsString(now)
              : "The deployed commit of " + now.pipeline() + " is " + now.commit() + ".");
      return ExitCode.PASS;
    }
  }
}
