package dev.tidemark.coordinator.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.report.html.DashboardPages;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Request;

/** The pages for people. Each shows what the API would answer to the same credential. */
@SuppressWarnings("FutureReturnValueIgnored") // The dispatcher waits for an action's future.
record Dashboard(Api api) {
  private static final int RUNS_PER_PAGE = 50;
  private static final int RUNS_IN_HISTORY = 10;
  private static final int MOST_DAYS = 366;
  static final String HTML = "text/html; charset=utf-8";

  /** Whether a browser asks for a page. It gets errors as pages, and is not sent to the leader. */
  static boolean wantsPage(Request request) {
    String accepted = String.valueOf(request.getHeaders().get(HttpHeader.ACCEPT));
    return request.getMethod().equals("GET")
        && accepted.contains("text/html")
        && !request.getHttpURI().getPath().startsWith("/v1/");
  }

  static Route.Raw raw(String page) {
    return new Route.Raw(HTML, page.getBytes(UTF_8));
  }

  List<Route> routes() {
    return List.of(
        Route.of("GET /", call -> html(runs(call)), Right.READ),
        Route.of("GET /pipelines", call -> html(pipelines(call)), Right.READ),
        Route.of("GET /usage", call -> html(usage(call)), Right.READ).blocking(),
        Route.of("GET /runs/*", call -> html(run(call)), Right.READ),
        Route.of("GET /cluster", call -> html(cluster()), Right.READ).blocking());
  }

  private CompletableFuture<String> runs(Exchange call) {
    String pipeline = call.query().get("pipeline");
    String before = call.query().get("before");
    String words = call.query().getOrDefault("search", "").strip();
    return api.page(call, state -> state.search(pipeline, words, before, RUNS_PER_PAGE))
        .thenApply(page -> pages().runs(page, pipeline, words));
  }

  /** The count may take seconds, so it stays on the caller's thread. */
  private CompletableFuture<String> usage(Exchange call) {
    long days = Exchange.whole("days", call.query().getOrDefault("days", "1"));
    SubmissionRules.require(days >= 1 && days <= MOST_DAYS, "days must be from 1 to " + MOST_DAYS);
    Threads.await(api.proposer().read(() -> true));
    long sinceMillis = System.currentTimeMillis() - Duration.ofDays(days).toMillis();
    return CompletableFuture.completedFuture(pages().usage(api.queries().usageSince(sinceMillis)));
  }

  private CompletableFuture<String> pipelines(Exchange call) {
    return api.pipelines(call).thenApply(all -> pages().pipelines(all));
  }

  private CompletableFuture<String> run(Exchange call) {
    return api.status(call, -1, 0)
        .thenCompose(
            run ->
                api.page(call, state -> history(state, run))
                    .thenApply(
                        history -> pages().run(run, api.inquests().problems(run), history.runs())));
  }

  /** The pipeline's newest runs, or if this one is not among them, it and those before it. */
  private static RunPage history(Queries state, RunStatus run) {
    RunPage newest = state.runs(run.pipeline(), null, RUNS_IN_HISTORY);
    return newest.runs().stream().anyMatch(each -> each.run().equals(run.run()))
        ? newest
        : state.runsFrom(run.pipeline(), run.run(), RUNS_IN_HISTORY);
  }

  private DashboardPages pages() {
    return new DashboardPages(api.node().status().members().stream().map(Member::url).toList());
  }

  private CompletableFuture<String> cluster() {
    NodeStatus own = api.node().status();
    if (own.leader() == null) {
      return CompletableFuture.completedFuture(pages().leaderless(own, api.node().statuses()));
    }
    api.proposer().requireLeader();
    Map<String, NodeStatus> nodes = api.node().statuses();
    return api.proposer()
        .read(api.node()::status)
        .thenApply(
            leader -> pages().cluster(leader, nodes, api.inquests().addedTo(api.work().workers())));
  }

  private static CompletableFuture<Route.Raw> html(CompletableFuture<String> page) {
    return page.thenApply(Dashboard::raw);
  }
}
