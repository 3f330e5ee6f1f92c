package dev.tidemark.cli.operate;

import dev.tidemark.cli.support.ClusterOptions;
import dev.tidemark.cli.support.Console;
import dev.tidemark.cli.support.ExitCode;
import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.Workers;
import dev.tidemark.report.text.ClusterText;
import dev.tidemark.verdict.Json;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows as much as can be learned, which without a leader is each coordinator's own word. */
@Command(
    name = "status",
    description = "Shows the coordinators, the workers and the newest runs.",
    sortOptions = false,
    footerHeading = "%nExample:%n",
    footer = "  tidemark cluster status --cluster cluster/client.yaml")
@SuppressWarnings("NullAway.Init")
final class ClusterStatusCommand implements Callable<Integer> {
  private static final int RUNS = 10;

  @Mixin ClusterOptions cluster;

  @Option(names = "--json", description = "Prints one JSON object.")
  boolean json;

  /** What {@code --json} prints. */
  record Overview(
      Map<String, NodeStatus> coordinators,
      List<Workers.Worker> workers,
      List<RunPage.Summary> runs,
      @Nullable String trouble) {}

  @Override
  public Integer call() throws IOException {
    Overview overview = ask();
    if (json) {
      Console.OUT.println(Json.MAPPER.writeValueAsString(overview));
    } else {
      ClusterText text = new ClusterText(Console.style());
      Console.OUT.print(text.coordinators(overview.coordinators()));
      if (overview.trouble() == null) {
        Console.OUT.print(text.workers(overview.workers()) + text.runs(overview.runs()));
      }
    }
    if (overview.trouble() != null) {
      throw new IOException(overview.trouble());
    }
    return ExitCode.PASS;
  }

  /** Coordinators that refuse the caller, or are out of its reach, may well have a leader. */
  static String whyNoLeader(Collection<NodeStatus> nodes) {
    return nodes.stream().allMatch(node -> node.role().equals("down"))
        ? nodes.stream()
            .map(NodeStatus::detail)
            .distinct()
            .collect(Collectors.joining("\n  ", "No coordinator gave its status:\n  ", ""))
        : "No coordinator leads.";
  }

  private Overview ask() {
    try (ClusterClient client = cluster.connect()) {
      Map<String, NodeStatus> nodes = client.coordinators();
      if (nodes.values().stream().noneMatch(node -> node.leader() != null)) {
        return new Overview(nodes, List.of(), List.of(), whyNoLeader(nodes.values()));
      }
      try {
        return new Overview(
            nodes, client.workers().workers(), client.runs(null, null, RUNS).runs(), null);
      } catch (ApiException trouble) {
        return new Overview(nodes, List.of(), List.of(), trouble.getMessage());
      }
    }
  }
}
