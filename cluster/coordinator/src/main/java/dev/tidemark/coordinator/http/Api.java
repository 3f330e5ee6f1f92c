package dev.tidemark.coordinator.http;

import dev.tidemark.coordinator.artifact.Replicator;
import dev.tidemark.coordinator.service.AccessService;
import dev.tidemark.coordinator.service.BackupService;
import dev.tidemark.coordinator.service.HarnessService;
import dev.tidemark.coordinator.service.InquestService;
import dev.tidemark.coordinator.service.JarIntake;
import dev.tidemark.coordinator.service.NodeService;
import dev.tidemark.coordinator.service.Proposer;
import dev.tidemark.coordinator.service.RestoredJars;
import dev.tidemark.coordinator.service.RunService;
import dev.tidemark.coordinator.service.StopService;
import dev.tidemark.coordinator.service.Uploads;
import dev.tidemark.coordinator.service.VersionService;
import dev.tidemark.coordinator.service.WorkService;
import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Ownership;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Chunks;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.InquestRequest;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.KeptHarness;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import dev.tidemark.protocol.message.Pipelines;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SourceRequest;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.stream.Frame;
import dev.tidemark.protocol.stream.Notice;
import dev.tidemark.verdict.BadInputException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Every route, in the order of {@code docs/http-api.md}. */
@SuppressWarnings("FutureReturnValueIgnored") // The dispatcher waits for an action's future.
public record Api(
    Proposer proposer,
    Queries queries,
    Ownership ownership,
    Uploads uploads,
    RestoredJars restored,
    JarIntake intake,
    RunService runs,
    WorkService work,
    InquestService inquests,
    HarnessService harnesses,
    NodeService node,
    VersionService versions,
    StopService stops,
    Replicator replicator,
    BackupService backups,
    AccessService access,
    Metrics metrics) {

  private static final int RUNS_PER_PAGE = 500;

  public List<Route> routes() {
    return Stream.of(
            onceRestored(forWorkers()),
            onceRestored(forReaders()),
            onceRestored(forSubmitters()),
            forOperators(),
            forCoordinators(),
            AccessRoutes.of(access),
            new Dashboard(this).routes())
        .flatMap(List::stream)
        .toList();
  }

  private List<Route> onceRestored(List<Route> routes) {
    return routes.stream().map(route -> route.after(() -> waitOut(restored.obstacle()))).toList();
  }

  private static void waitOut(Optional<String> obstacle) {
    if (obstacle.isPresent()) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, obstacle.get());
    }
  }

  /** What this node tells the workers' streams. */
  public Notice notice() {
    return new Notice(
        work.isServing(), node.otherLeader().map(Member::url).orElse(null), node.memberUrls());
  }

  private List<Route> forReaders() {
    return List.of(
        Route.of("GET /v1/runs/*", this::status, Right.READ),
        Route.of("GET /v1/runs/*/verdicts", this::verdicts, Right.READ),
        Route.of("GET /v1/runs/*/verdicts/*", this::verdict, Right.READ),
        Route.of("GET /v1/runs/*/problems", call -> inquests.problems(first(call)), Right.READ),
        Route.of("GET /v1/runs/*/cases/*", this::smallestCase, Right.READ),
        Route.of("GET /v1/runs", this::listRuns, Right.READ),
        Route.of("GET /v1/pipelines", this::pipelines, Right.READ),
        Route.of(
            "GET /v1/commits",
            call -> proposer.read(queries::recentCommits),
            Right.READ,
            Right.WORK),
        Route.of(
            "GET /v1/workers",
            call -> proposer.read(() -> inquests.addedTo(work.workers())),
            Right.READ),
        Route.of("GET /v1/commits/*", this::commit, Right.READ, Right.WORK),
        Route.of("GET /v1/commits/*/index", this::index, Right.READ, Right.WORK).blocking(),
        Route.of("GET /v1/harnesses", call -> harnesses.versions(), Right.READ, Right.WORK),
        Route.of("GET /v1/harnesses/*", call -> harnesses.get(first(call)), Right.READ, Right.WORK),
        Route.of("GET /v1/chunks/*", this::callersChunk, Right.READ, Right.WORK).blocking());
  }

  private List<Route> forSubmitters() {
    return List.of(
        Route.of("POST /v1/chunks/missing", this::missing, Right.SUBMIT, Right.ADMINISTER)
            .blocking(),
        Route.of(
            "POST /v1/chunks/expected", call -> work.expect(call.json(Chunks.class)), Right.SUBMIT),
        Route.of("PUT /v1/chunks/*", this::upload, Right.SUBMIT, Right.ADMINISTER).blocking(),
        Route.of("POST /v1/runs", this::submit, Right.SUBMIT).blocking(),
        Route.of(
            "POST /v1/deployments",
            call -> runs.deploy(call.json(Deployment.Request.class), call.caller()),
            Right.SUBMIT),
        Route.of(
            "POST /v1/runs/*/cancel",
            call -> runs.cancel(first(call), call.caller()),
            Right.SUBMIT,
            Right.ADMINISTER));
  }

  private List<Route> forWorkers() {
    return List.of(
        Route.of("POST /v1/leases", call -> work.lease(call.json(LeaseRequest.class)), Right.WORK),
        Route.of(
            "POST /v1/reports",
            call -> metrics.timeReport(() -> work.report(call.json(Report.class))),
            Right.WORK),
        Route.of("POST /v1/heartbeats", this::heartbeat, Right.WORK),
        Route.of("GET " + Frame.PATH, Api::notUpgraded, Right.WORK),
        Route.of("POST /v1/goodbyes", this::goodbye, Right.WORK),
        Route.of(
            "POST /v1/inquests",
            call -> inquests.exchange(call.json(InquestRequest.class)),
            Right.WORK),
        Route.of(
            "POST /v1/chunks/sources",
            call -> work.sources(call.address(), call.json(SourceRequest.class)),
            Right.WORK));
  }

  private List<Route> forOperators() {
    return List.of(
        Route.of("GET /health/live", call -> Map.of("live", true)),
        Route.of("GET /health/ready", call -> ready()),
        Route.of("GET /metrics", call -> metrics.scrape(), Right.READ, Right.METRICS).blocking(),
        Route.of("GET /v1/node", call -> node.status(), Right.values()),
        Route.of("GET /v1/version", this::version, Right.values()).blocking(),
        Route.of(
            "GET /v1/members", call -> proposer.read(node::status), Right.READ, Right.ADMINISTER),
        Route.of(
            "GET /v1/trust", call -> proposer.read(queries::trust), Right.READ, Right.ADMINISTER),
        Route.of("POST /v1/trust", this::changeTrust, Right.ADMINISTER).blocking(),
        Route.of("GET /v1/policy", call -> proposer.read(node::policy), Right.ADMINISTER),
        Route.of("POST /v1/members", call -> node.add(call.json(Member.class)), Right.ADMINISTER)
            .blocking(),
        Route.of("POST /v1/members/*/remove", call -> stops.remove(first(call)), Right.ADMINISTER)
            .blocking(),
        Route.of("POST /v1/members/*/may-stop", call -> stops.permit(first(call)), Right.ADMINISTER)
            .blocking(),
        Route.of(
                "POST /v1/members/*/replace",
                call -> stops.replace(first(call), call.json(Member.class)),
                Right.ADMINISTER)
            .blocking(),
        Route.of("POST /v1/founding", this::found, Right.ADMINISTER),
        Route.of("POST /v1/members/*/gone", this::declareGone, Right.ADMINISTER).blocking(),
        Route.of(
                "POST /v1/harnesses",
                call -> harnesses.keep(call.json(KeptHarness.class)),
                Right.ADMINISTER)
            .blocking(),
        Route.of("GET /v1/backup/preparing", call -> backups.isPreparing(), Right.ADMINISTER),
        Route.of("GET /v1/backup", call -> backup(), Right.ADMINISTER).blocking());
  }

  private Object changeTrust(Exchange call) {
    Trust.Change change = call.json(Trust.Change.class);
    proposer.requireLeader();
    versions.require(ClusterVersion.V0_9);
    return work.changeTrust(change);
  }

  private List<Route> forCoordinators() {
    return List.of(
        // Not on the blocking threads: all of those may be waiting for the coordinator that asks.
        Route.of("GET /v1/replica/chunks/*", call -> chunk(call, true), Right.REPLICATE),
        Route.of("GET /v1/replica/policy", call -> node.policy(), Right.REPLICATE),
        Route.of("GET /v1/replica/permits", call -> stops.ages().own(), Right.REPLICATE),
        Route.of("POST /v1/replica/call-leader", call -> node.callLeader(), Right.REPLICATE)
            .blocking(),
        // Nor these: all of those may be waiting for a leader that this node cannot call.
        Route.of("POST /v1/replica/lacking", this::lackingHere, Right.REPLICATE),
        Route.of("PUT /v1/replica/chunks/*", this::takeChunk, Right.REPLICATE),
        Route.of("POST /v1/replica/demands", this::meetDemand, Right.REPLICATE).blocking());
  }

  private static Object notUpgraded(Exchange call) {
    throw new BadInputException(
        Frame.PATH + " is a WebSocket, so the request must ask for an upgrade");
  }

  private Object heartbeat(Exchange call) {
    Heartbeat heartbeat = call.json(Heartbeat.class);
    return work.heartbeat(heartbeat).withInquests(inquests.waitFor(heartbeat.worker()));
  }

  private Object goodbye(Exchange call) {
    work.goodbye(call.json(Heartbeat.class));
    return Map.of();
  }

  private Object status(Exchange call) {
    long after = Exchange.whole("'after'", call.query().getOrDefault("after", "-1"));
    return status(call, after, call.number("waitMillis", 0, 0, Limits.WAIT_MILLIS));
  }

  CompletableFuture<RunStatus> status(Exchange call, long afterRevision, int waitMillis) {
    return runs.status(first(call), afterRevision, waitMillis)
        .thenApply(new SetValues(call.caller())::hiddenIn);
  }

  CompletableFuture<RunPage> page(Exchange call, Function<Queries, RunPage> query) {
    return runs.page(query).thenApply(new SetValues(call.caller())::hiddenIn);
  }

  CompletableFuture<Pipelines> pipelines(Exchange call) {
    return runs.pipelines().thenApply(new SetValues(call.caller())::hiddenIn);
  }

  private Object verdicts(Exchange call) {
    int from = call.number("from", 0, 0, Integer.MAX_VALUE);
    String only = call.query().get("only");
    SubmissionRules.require(
        only == null || only.equals("failures"), "'only' can only be 'failures'");
    return proposer.read(
        () ->
            only == null
                ? queries.verdicts(first(call), from)
                : queries.failures(first(call), from));
  }

  private Object verdict(Exchange call) {
    long seed = Exchange.whole("A seed", call.parts().get(1));
    return proposer.read(() -> queries.verdict(first(call), seed));
  }

  private Object smallestCase(Exchange call) {
    long seed = Exchange.whole("A seed", call.parts().get(1));
    return proposer.read(
        () -> {
          if (!readsForAllTeams(call)) {
            ownership.requireCommit(
                call.caller().teams(), queries.run(first(call)).plan().commit());
          }
          String text =
              inquests
                  .caseOf(first(call), seed)
                  .orElseThrow(
                      () ->
                          new ApiException(
                              ApiError.Code.NOT_FOUND,
                              "No case of seed %d is kept. 'tidemark shrink' makes one."
                                  .formatted(seed)));
          return new Route.Raw(Call.JSON, text.getBytes(StandardCharsets.UTF_8));
        });
  }

  private Object listRuns(Exchange call) {
    int limit = call.number("limit", 50, 1, RUNS_PER_PAGE);
    return page(
        call, state -> state.runs(call.query().get("pipeline"), call.query().get("before"), limit));
  }

  private static boolean readsForAllTeams(Exchange call) {
    return !Collections.disjoint(call.caller().rights(), List.of(Right.WORK, Right.ADMINISTER));
  }

  private CompletableFuture<Route.Raw> commit(Exchange call) {
    return proposer.read(
        () -> {
          if (!readsForAllTeams(call)) {
            ownership.requireCommit(call.caller().teams(), first(call));
          }
          return new Route.Raw(Call.JSON, queries.commitJson(first(call)));
        });
  }

  private Object index(Exchange call) {
    Threads.await(commit(call));
    return intake.index(first(call));
  }

  /**
   * Only a leader knows that a token still holds. Workers spread over the nodes that follow one.
   */
  private Object callersChunk(Exchange call) {
    SubmissionRules.checkDigest(first(call));
    if (!call.caller().rights().contains(Right.WORK) || !node.canDirectClients()) {
      proposer.catchUp();
    }
    if (!readsForAllTeams(call)) {
      ownership.requireChunk(call.caller().teams(), first(call), intake.jarsIndexedBy(first(call)));
    }
    return chunk(call, false);
  }

  private Object found(Exchange call) {
    requireCertificate(call, "cluster found");
    return node.found();
  }

  private Object declareGone(Exchange call) {
    requireCertificate(call, "cluster declare-gone");
    return node.declareGone(first(call), call.caller().name());
  }

  /** There is no majority to say whether the token still holds, so it is not enough. */
  private static void requireCertificate(Exchange call, String command) {
    if (!call.caller().rights().contains(Right.REPLICATE)) {
      throw new ApiException(
          ApiError.Code.FORBIDDEN,
          "This also needs a coordinator's certificate, which '" + command + "' presents");
    }
  }

  private Object chunk(Exchange call, boolean localOnly) {
    byte[] part = intake.indexPart(first(call));
    return new Route.Raw(Call.BYTES, part != null ? part : node.chunk(first(call), localOnly));
  }

  private RunStatus submit(Exchange call) {
    Submission submission = call.json(Submission.class);
    intake.check(submission);
    waitOut(harnesses.obstacleTo(submission.harness()));
    List<String> chunks = Jar.digests(submission.jars());
    if (!unproved(call, chunks).isEmpty()) {
      throw Replicator.notUploaded();
    }
    RunStatus run = accept(ChosenSeeds.completed(submission), call);
    uploads.submitted(call.caller().teams(), chunks);
    return run;
  }

  private Set<String> unproved(Exchange call, List<String> chunks) {
    return readsForAllTeams(call) ? Set.of() : uploads.unproved(call.caller().teams(), chunks);
  }

  private RunStatus accept(Submission submission, Exchange call) {
    Command.Submit admitted = intake.admit(submission);
    try {
      return submit(admitted, call);
    } catch (ApiException refusal) {
      if (refusal.code() != ApiError.Code.CONFLICT) {
        throw refusal;
      }
      // A rival took the label meanwhile. These jars may be a rebuild of its own.
      return submit(intake.admit(submission), call);
    }
  }

  private RunStatus submit(Command.Submit admitted, Exchange call) {
    return Threads.await(runs.submit(admitted, intake::changes, call.caller()));
  }

  private Object missing(Exchange call) {
    List<String> digests = call.json(Chunks.class).sha256();
    SubmissionRules.require(digests != null, "'sha256' is missing");
    SubmissionRules.limit("The request", digests.size(), Limits.CHUNKS_PER_COMMIT, "chunks");
    digests.forEach(SubmissionRules::checkDigest);
    proposer.requireLeader();
    uploads.renew(call.caller().teams(), digests);
    Set<String> needed = new HashSet<>(replicator.lacking(digests, queries.counters().epoch()));
    needed.addAll(unproved(call, digests.stream().filter(each -> !needed.contains(each)).toList()));
    return new Chunks(digests.stream().filter(needed::contains).toList());
  }

  private Object upload(Exchange call) {
    SubmissionRules.checkDigest(first(call));
    SubmissionRules.limit("The chunk", call.body().length, Limits.CHUNK_BYTES, "bytes");
    proposer.requireLeader();
    replicator.upload(first(call), call.body(), queries.counters().epoch());
    uploads.note(call.caller().teams(), first(call));
    return Map.of();
  }

  private Object lackingHere(Exchange call) {
    Replicator.Demand demand = call.json(Replicator.Demand.class);
    return new Chunks(replicator.lacking(demand.chunks(), demand.epoch()));
  }

  private Object takeChunk(Exchange call) {
    SubmissionRules.checkDigest(first(call));
    long epoch = Exchange.whole("'epoch'", call.query().getOrDefault("epoch", ""));
    replicator.take(first(call), call.body(), epoch);
    return Map.of();
  }

  private Object meetDemand(Exchange call) {
    replicator.meet(call.json(Replicator.Demand.class));
    return Map.of();
  }

  private Object version(Exchange call) {
    proposer.requireLeader();
    return Map.of(
        "version", versions.require(ClusterVersion.of(call.query().getOrDefault("needed", ""))));
  }

  private Object ready() {
    NodeStatus status = node.status();
    if (!status.ready()) {
      throw new ApiException(ApiError.Code.UNAVAILABLE, String.valueOf(status.detail()));
    }
    return Map.of("ready", true);
  }

  private Route.Streamed backup() {
    proposer.requireLeader();
    return backups::write;
  }

  private static String first(Exchange call) {
    return call.parts().get(0);
  }
}
