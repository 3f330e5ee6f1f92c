package dev.tidemark.coordinator.service;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.setup.Caller;
import dev.tidemark.coordinator.setup.Right;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Likeness;
import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.Run;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Deployment;
import dev.tidemark.protocol.message.Pipelines;
import dev.tidemark.protocol.message.RunPage;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Standing;
import dev.tidemark.protocol.message.Submission;
import dev.tidemark.protocol.message.SubmissionRules;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Submitting, watching and cancelling runs, and marking their commits as deployed. */
public final class RunService {
  private final Proposer proposer;
  private final Queries queries;
  private final Leadership leadership;
  private final Watchers watchers;

  private final Settler settler;
  private final Executor executor;

  public RunService(
      Proposer proposer,
      Queries queries,
      Leadership leadership,
      Watchers watchers,
      Settler settler,
      Executor executor) {
    this.settler = settler;

    this.proposer = proposer;
    this.queries = queries;
    this.leadership = leadership;
    this.watchers = watchers;

    this.executor = executor;
  }

  /** Takes what {@link JarIntake} has admitted. */
  public CompletableFuture<RunStatus> submit(Command.Submit admitted, Caller caller) {
    return submit(admitted, (earlier, later) -> Optional.empty(), caller);
  }

  /** The same, for a run that may reuse verdicts. It blocks while jars are compared. */
  public CompletableFuture<RunStatus> submit(
      Command.Submit admitted, Likeness.Comparison changes, Caller caller) {
    Submission submission = admitted.submission();
    var share = new Command.Share(new Command.Accept(admitted, Command.SLICE_BYTES));
    String hosts = submission.hosts();
    Command command = hosts == null ? share : queries.withLenders(share, hosts, changes);
    return change(as(caller, submission.pipeline(), command));
  }

  public CompletableFuture<RunStatus> cancel(String run, Caller caller) {
    SubmissionRules.checkName("The run's id", run);
    boolean administers = caller.rights().contains(Right.ADMINISTER);
    String team = caller.teamFor(caller.teams().size() > 1 ? ownerOfRun(run) : Optional.empty());
    String reason =
        "Cancelled by %s, with token '%s'"
            .formatted(administers ? "an administrator" : "team '" + team + "'", caller.name());
    Command stop =
        new Command.Stop(run, RunStatus.State.CANCELLED, reason, leadership.clock().epochMillis());
    return change(administers ? stop : new Command.OfTeam(team, null, stop));
  }

  private Optional<String> ownerOfRun(String run) {
    proposer.requireLeader();
    return queries.teams().holderOf(queries.run(run).plan().pipeline());
  }

  /** The state checks the owner again, in case the pipeline changes hands meanwhile. */
  private Command as(Caller caller, String pipeline, Command command) {
    return new Command.OfTeam(
        caller.teamFor(queries.teams().holderOf(pipeline)), pipeline, command);
  }

  public CompletableFuture<Deployment> deploy(Deployment.Request request, Caller caller) {
    SubmissionRules.checkName("The pipeline's name", request.pipeline());
    SubmissionRules.checkName("The commit's label", request.commit());
    if (request.id() != null) {
      SubmissionRules.checkName("The request's id", request.id());
    }
    return proposer
        .propose(
            as(
                caller,
                request.pipeline(),
                new Command.Deploy(request, leadership.clock().epochMillis())))
        .thenApply(reply -> queries.deployment(request.pipeline()));
  }

  /** The command went through the log, so it serves as the read's barrier. */
  private CompletableFuture<RunStatus> change(Command command) {
    return proposer.propose(command).thenCompose(reply -> shown(requireNonNull(reply.run())));
  }

  /** Waits for the run to end or to pass a revision, for at most so long. */
  public CompletableFuture<RunStatus> status(String id, long afterRevision, int waitMillis) {
    if (waitMillis == 0) {
      return proposer.read(() -> id).thenCompose(this::shown);
    }
    return proposer
        .read(() -> queries.run(id))
        .thenCompose(known -> watch(id, afterRevision, waitMillis))
        .thenComposeAsync(changed -> shown(id), executor);
  }

  /** The watch begins before the look, so no change falls between them. */
  private CompletableFuture<Boolean> watch(String id, long afterRevision, int waitMillis) {
    CompletableFuture<Boolean> changed = watchers.watch(id, waitMillis);
    Run run = queries.run(id);
    if (!run.running() || run.revision() > afterRevision) {
      changed.complete(true);
    }
    return changed;
  }

  /** No client is told a complete run's outcome before every later leader is bound to it. */
  private CompletableFuture<RunStatus> shown(String id) {
    return settled(id)
        .thenCompose(
            status ->
                status.state() != RunStatus.State.COMPLETE
                    ? CompletableFuture.completedFuture(status)
                    : queries
                        .toConclude(id)
                        .map(command -> proposer.propose(command).thenCompose(reply -> settled(id)))
                        .orElse(CompletableFuture.completedFuture(status)));
  }

  /** A gate would stop at "inconclusive", where it need only ask again. */
  private CompletableFuture<RunStatus> settled(String id) {
    return settler
        .settled(() -> local(id))
        .thenApply(
            answer -> {
              RunStatus status = answer.value();
              if (!answer.behind().isEmpty() && status.outcome() != RunStatus.Result.FAIL) {
                throw new ApiException(
                    ApiError.Code.UNAVAILABLE,
                    "Run %s has ended, but its commit has yet to be held to a new failure or distrust"
                        .formatted(id));
              }
              return status;
            });
  }

  /** The scheduler reads the state under its lock, so it is not asked in the midst of a reading. */
  private Queries.Answer<RunStatus> local(String id) {
    Optional<Standing> standing = standing(id);
    return queries.atOnce(state -> state.status(id, run -> standing.filter(any -> run.running())));
  }

  private <T> CompletableFuture<T> read(Function<Queries, T> query) {
    return proposer
        .read(() -> query)
        .thenCompose(any -> settler.settled(() -> queries.atOnce(query)))
        .thenApply(Queries.Answer::value);
  }

  public CompletableFuture<Pipelines> pipelines() {
    return read(Queries::pipelines)
        .thenCompose(
            all -> concluded(all, List.of(all.latest(), all.turnedRed(), all.deployedRuns())))
        .thenApply(
            all ->
                new Pipelines(
                    placed(all.latest()),
                    all.deployed(),
                    all.turnedRed(),
                    placed(all.deployedRuns())));
  }

  public CompletableFuture<RunPage> page(Function<Queries, RunPage> query) {
    return read(query)
        .thenCompose(page -> concluded(page, List.of(page.runs())))
        .thenApply(page -> new RunPage(placed(page.runs()), page.next()));
  }

  /** As for {@link #shown}. The lists have this leader's readings, which it now writes down. */
  private <T> CompletableFuture<T> concluded(T answer, List<List<RunPage.Summary>> lists) {
    return CompletableFuture.allOf(
            lists.stream()
                .flatMap(List::stream)
                .filter(run -> run.state() == RunStatus.State.COMPLETE)
                .map(RunPage.Summary::run)
                .distinct()
                .flatMap(id -> conclude(id).stream())
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(any -> answer);
  }

  private Optional<CompletableFuture<?>> conclude(String id) {
    return queries
        .toConcludeIfKept(id)
        .map(command -> proposer.propose(command).exceptionally(RunService::unlessExpired));
  }

  private static Command.Reply unlessExpired(Throwable failure) {
    if (failure.getCause() instanceof ApiException refusal
        && refusal.code() == ApiError.Code.NOT_FOUND) {
      return new Command.Reply(null, List.of(), null);
    }
    throw failure instanceof CompletionException wrapped
        ? wrapped
        : new CompletionException(failure);
  }

  /** Adds where each unfinished run stands in the queue. */
  private List<RunPage.Summary> placed(List<RunPage.Summary> runs) {
    return runs.stream()
        .map(
            run ->
                run.state() == RunStatus.State.RUNNING
                    ? standing(run.run()).map(run::at).orElse(run)
                    : run)
        .toList();
  }

  private Optional<Standing> standing(String run) {
    return leadership.scheduler().flatMap(scheduler -> scheduler.standing(Plan.numberOf(run)));
  }
}
