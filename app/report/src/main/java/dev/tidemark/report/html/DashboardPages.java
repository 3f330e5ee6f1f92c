package dev.tidemark.report.html;

import static dev.tidemark.report.html.Html.tag;
import static dev.tidemark.report.html.Page.link;
import static dev.tidemark.report.html.Page.row;
import static dev.tidemark.report.html.RunTable.encode;

import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.Obstacles;
import dev.tidemark.protocol.message.Pipelines;
import dev.tidemark.protocol.message.Problems;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Team;
import dev.tidemark.protocol.message.Usage;
import dev.tidemark.protocol.message.Workers;
import dev.tidemark.report.text.Figures;
import dev.tidemark.report.text.ShellWords;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dashboard's pages, each made whole from what the HTTP API would answer.
 *
 * @param coordinators the URL of each
 */
public record DashboardPages(List<String> coordinators) {

  private static final int MOST_LINKS = 5;

  /** All runs or the history of one pipeline, as far as they have the words of a search. */
  public String runs(RunPage page, @Nullable String pipeline, String search) {
    String title = pipeline == null ? "Runs" : "History of " + pipeline;
    String filter =
        (pipeline == null ? "" : "&pipeline=" + encode(pipeline))
            + (search.isEmpty() ? "" : "&search=" + encode(search));
    List<Html> content = new ArrayList<>(List.of(tag("h1", title), searchBox(pipeline, search)));
    content.add(
        page.runs().isEmpty() && !filter.isEmpty()
            ? tag(
                "p",
                page.next() == null ? "No run matches. " : "None of the newer runs matches. ",
                link("/", "See all runs"))
            : table(page.runs()));
    if (page.next() != null) {
      content.add(tag("p", link("/?before=" + encode(page.next()) + filter, "Older runs")));
    }
    // A search may read thousands of runs, so it is not repeated every few seconds.
    return page(title, search.isEmpty(), content);
  }

  private static Html searchBox(@Nullable String pipeline, String search) {
    return tag(
            "form",
            pipeline == null
                ? null
                : tag("input")
                    .with("type", "hidden")
                    .with("name", "pipeline")
                    .with("value", pipeline),
            tag("input")
                .with("type", "search")
                .with("name", "search")
                .with("value", search)
                .with("aria-label", "Search the runs")
                .with("placeholder", "Pipeline, commit, branch or author"))
        .with("action", "/");
  }

  public String pipelines(Pipelines all) {
    return page("Pipelines", true, PipelinesHtml.of(all));
  }

  public String usage(Usage usage) {
    return page("Usage", false, UsageHtml.of(usage));
  }

  /** Only the team's own token may fetch the jars, and the manual names its file after it. */
  static String command(String name, String team, String run, String seed) {
    String file = (team.equals(Team.DEFAULT) ? "client" : team) + ".yaml";
    return ShellWords.join(
        List.of("tidemark", name, "--cluster", file, "--run", run, "--seed", seed));
  }

  /** The history has runs of the same pipeline. */
  public String run(RunStatus run, Problems problems, List<RunPage.Summary> history) {
    RunHtml html =
        new RunHtml(
            run, problems.problems(), (name, seed) -> command(name, run.team(), run.run(), seed));
    List<Html> content = new ArrayList<>(html.content("/v1/runs/" + run.run() + "/cases/"));
    List<Html> others =
        Stream.ofNullable(run.obstacles())
            .flatMap(obstacles -> obstacles.failedRuns().stream())
            .map(Obstacles.FailedRun::run)
            .filter(id -> !id.equals(run.run()))
            .limit(MOST_LINKS)
            .map(id -> tag("span", " ", link("/runs/" + id, id)))
            .toList();
    if (!others.isEmpty()) {
      content.add(1, tag("p", "This build has failed in other runs:", others).key("other-runs"));
    }
    int open = problems.waiting() + problems.underWay();
    if (open > 0) {
      String words =
          problems.underWay() > 0
              ? "Workers are looking for the causes of %s."
              : "The causes of %s will be found once a worker of this harness version is idle.";
      content.add(1, tag("p.faint", words.formatted(Figures.count(open, "failed seed"))));
    }
    content.add(
        tag("h2", link(RunTable.historyOf(run.pipeline()), "History of " + run.pipeline()))
            .key("history"));
    content.add(RunTable.of(history, run.run()));
    // Even one that has ended can still be failed by another run.
    return page(html.title(), true, content);
  }

  /** One that time may mend turns into the page that was asked for. */
  public String error(ApiError error) {
    String title =
        switch (error.code()) {
          case UNAUTHENTICATED -> "Log in";
          case FORBIDDEN -> "Not allowed";
          case NOT_FOUND -> "Not found";
          case EXPIRED -> "Expired";
          case NOT_LEADER, UNAVAILABLE, OVERLOADED -> "The cluster cannot answer just now";
          case INTERNAL -> "The coordinator failed";
          case BAD_INPUT, CONFLICT, CHUNKS_MISSING, TOO_LARGE -> "This address is not valid";
        };
    boolean passing = error.code().status() >= 500 || error.code() == ApiError.Code.NOT_LEADER;
    Object advice =
        switch (error.code()) {
          case UNAUTHENTICATED, FORBIDDEN ->
              "Give any user name, and the token in reader.yaml as the password.";
          default -> passing ? "This page tries again by itself." : link("/", "See all runs");
        };
    // A run that is not found may yet be accepted, and only a live page moves to another
    // coordinator.
    return page(
        title,
        passing || error.code() == ApiError.Code.NOT_FOUND,
        List.of(tag("h1", title), tag("p", error.message()), tag("p", advice)));
  }

  /** What a coordinator that knows no leader can tell. The map is as for {@link #cluster}. */
  public String leaderless(NodeStatus own, Map<String, NodeStatus> nodes) {
    String words =
        "%d of %d coordinators answer %s, and serving takes %d."
            .formatted(nodes.size(), own.members().size(), own.id(), own.members().size() / 2 + 1);
    return page(
        "Cluster",
        true,
        List.of(tag("h1", "The cluster has no leader"), tag("p", words), members(own, nodes)));
  }

  private static Html members(NodeStatus own, Map<String, NodeStatus> nodes) {
    return Page.table(
        List.of("id", "address", "role", "health", "log entries applied", "free disk"),
        own.members().stream()
            .map(member -> coordinator(member, nodes.get(member.id())).key(member.id()))
            .toList());
  }

  /** The map has what each coordinator that answers says of itself. */
  public String cluster(NodeStatus leader, Map<String, NodeStatus> nodes, Workers workers) {
    List<Html> rows =
        workers.workers().stream()
            .map(
                worker ->
                    row(
                            worker.info().id(),
                            worker.info().harness(),
                            worker.busySlots() + " of " + worker.info().slots(),
                            worker.leased(),
                            Figures.count(worker.results()),
                            Figures.duration(worker.silentMillis()) + " ago",
                            Page.sentence(
                                worker
                                    .trouble()
                                    .orElse(
                                        worker.explaining() > 0
                                            ? "looking for causes"
                                            : worker.busySlots() > 0 ? "working" : "idle")))
                        .key(worker.info().id()))
            .toList();
    Stream<Html> lost =
        workers.lost().stream()
            .map(
                worker ->
                    row(
                            worker.info().id(),
                            worker.info().harness(),
                            "",
                            "",
                            "",
                            Figures.duration(worker.silentMillis()) + " ago",
                            tag("span.badge fail", "no answer"))
                        .key(worker.info().id()));
    return page(
        "Cluster",
        true,
        List.of(
            tag("h1", Figures.count(leader.members().size(), "coordinator")),
            members(leader, nodes),
            tag("h1", Figures.count(rows.size(), "worker")),
            Page.table(
                List.of("id", "harness", "busy slots", "leased", "results", "heard", "state"),
                Stream.concat(lost, rows.stream()).toList())));
  }

  private static Html coordinator(Member member, @Nullable NodeStatus node) {
    if (node == null) {
      return row(member.id(), member.url(), "", tag("span.badge fail", "no answer"), "", "");
    }
    String lack =
        node.missingChunks() > 0
            ? " It lacks " + Figures.count(node.missingChunks(), "jar chunk") + "."
            : "";
    Object health =
        node.ready()
            ? tag("span.badge pass", "ready")
            : List.of(
                tag("span.badge inconclusive", "not ready"),
                Page.sentence(Objects.requireNonNullElse(node.detail(), "") + lack));
    return row(
        member.id(),
        member.url(),
        node.role(),
        health,
        Figures.count(node.appliedIndex()),
        Figures.bytes(node.freeDiskBytes()));
  }

  private static Html table(List<RunPage.Summary> runs) {
    if (runs.isEmpty()) {
      return tag(
          "p",
          "No run yet. Submit one with ",
          tag("code", "tidemark run SPEC --cluster FILE"),
          ".");
    }
    return RunTable.of(runs, null);
  }

  private String page(String title, boolean live, List<Html> content) {
    Html navigation =
        tag(
            "nav",
            link("/", "Runs"),
            link("/pipelines", "Pipelines"),
            link("/usage", "Usage"),
            link("/cluster", "Cluster"));
    return Page.live(title, live, navigation, content, coordinators);
  }
}
