package dev.tidemark.report.text;

import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.message.Workers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A cluster's state, as tables. */
public final class ClusterText {
  private static final int MAX_WORKERS = 20;

  private final Style style;

  public ClusterText(Style style) {
    this.style = style;
  }

  public String coordinators(Map<String, NodeStatus> byUrl) {
    Table table = new Table(List.of("name", "address", "role", "ready", "applied", "free MB", ""));
    Map<String, String> names = new HashMap<>();
    byUrl
        .values()
        .forEach(node -> node.members().forEach(each -> names.put(each.url(), each.id())));
    byUrl.forEach(
        (url, node) ->
            table.add(
                List.of(
                    names.getOrDefault(url, node.id().equals(url) ? "?" : node.id()),
                    url,
                    node.role(),
                    node.ready() ? "yes" : "no",
                    Figures.count(node.appliedIndex()),
                    Figures.count(node.freeDiskBytes() / 1_000_000),
                    node.ready() ? "" : Objects.requireNonNullElse(node.detail(), ""))));
    return style.bold("Coordinators") + "\n" + table.render(style);
  }

  /** Of a large fleet, those in trouble come first, and only the first few are shown. */
  public String workers(List<Workers.Worker> workers) {
    Table table = new Table(List.of("name", "harness", "runners", "busy", "results", ""));
    workers.stream()
        .sorted(
            Comparator.comparing((Workers.Worker worker) -> worker.trouble().isEmpty())
                .thenComparing(worker -> worker.info().id()))
        .limit(MAX_WORKERS)
        .forEach(
            worker ->
                table.add(
                    List.of(
                        nameAndMachine(worker.info()),
                        worker.info().harness(),
                        Figures.count(worker.info().slots()),
                        Figures.count(worker.busySlots()),
                        Figures.count(worker.results()),
                        worker.trouble().orElse(""))));
    int runners = workers.stream().mapToInt(worker -> worker.info().slots()).sum();
    return "\n%s: %s, with %s\n%s%s"
        .formatted(
            style.bold("Workers"),
            Figures.count(workers.size()),
            Figures.count(runners, "runner"),
            workers.isEmpty() ? "" : table.render(style),
            workers.size() > MAX_WORKERS ? "  --json lists the rest\n" : "");
  }

  private static String nameAndMachine(WorkerInfo worker) {
    return worker.id() + (worker.machine().equals(worker.id()) ? "" : " on " + worker.machine());
  }

  public String runs(List<RunPage.Summary> runs) {
    Table table =
        new Table(List.of("run", "pipeline", "commit", "outcome", "trials", "passed", "failed"));
    for (RunPage.Summary run : runs) {
      table.add(
          List.of(
              run.run(),
              run.pipeline(),
              run.commit(),
              run.outcome().toString(),
              Figures.count(run.trials()),
              Figures.count(run.passed()),
              Figures.count(run.failed())));
    }
    return runs.isEmpty() ? "" : "\n" + style.bold("Newest runs") + "\n" + table.render(style);
  }
}
