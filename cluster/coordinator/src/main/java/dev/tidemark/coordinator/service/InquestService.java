package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.state.Accounts;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.Run;
import dev.tidemark.coordinator.store.Documents;
import dev.tidemark.protocol.message.InquestRequest;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Problems;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.protocol.message.Workers;
import dev.tidemark.verdict.Account;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Has idle workers find the causes of a run's failures, and groups the failures by those. An
 * account lies beside a verdict, and changes neither it nor the run.
 */
public final class InquestService {
  private static final int MAX_HELD = 100;

  private final Proposer proposer;
  private final Queries queries;
  private final Accounts accounts;
  private final InquestQueue queue;
  private final Leadership leadership;

  public InquestService(
      Proposer proposer,
      Queries queries,
      Accounts accounts,
      InquestQueue queue,
      Leadership leadership) {
    this.leadership = leadership;
    this.proposer = proposer;
    this.queries = queries;
    this.accounts = accounts;
    this.queue = queue;
  }

  public CompletableFuture<InquestRequest.Reply> exchange(InquestRequest request) {
    check(request);
    proposer.requireLeader();

    return CompletableFuture.allOf(
            request.ended().stream().map(this::save).toArray(CompletableFuture[]::new))
        .thenApply(saved -> new InquestRequest.Reply(deal(request)));
  }

  public Workers addedTo(Workers all) {
    return queue.addedTo(all);
  }

  public boolean waitFor(WorkerInfo worker) {
    return queue.hasAnyFor(worker.harness());
  }

  private CompletableFuture<?> save(InquestRequest.Ended ended) {
    Account account = ended.account();
    CompletableFuture<?> saved =
        account == null
            ? CompletableFuture.completedFuture(true)
            : proposer.propose(new Command.Explain(ended.id().commit(), account));
    return saved.thenRun(() -> queue.close(ended.id()));
  }

  private List<InquestRequest.Inquest> deal(InquestRequest request) {
    List<InquestRequest.Inquest> inquests = new ArrayList<>();
    if (leadership.scheduler().filter(each -> each.isSetAside(request.worker().id())).isPresent()) {
      return inquests;
    }
    for (TrialId id : queue.deal(request)) {
      accounts
          .unexplained(id)
          .ifPresentOrElse(
              saved -> inquests.add(new InquestRequest.Inquest(id.commit(), saved)),
              () -> queue.close(id));
    }
    return inquests;
  }

  public CompletableFuture<Problems> problems(String id) {
    return proposer.read(() -> problems(queries.status(id, run -> Optional.empty())));
  }

  /** The status must have been read behind a barrier. */
  public Problems problems(RunStatus status) {
    Run run = queries.run(status.run());
    List<TrialId> samples =
        run.samples().stream()
            .flatMap(List::stream)
            .map(seed -> new TrialId(run.source().commit(), seed))
            .toList();
    if (status.ended()) {
      queue.note(run);
    }
    // Counted first, so that an inquest which ends meanwhile is not missing from both.
    List<TrialId> open = samples.stream().filter(id -> !accounts.has(id)).toList();
    int waiting = queue.count(open, false);
    int underWay = queue.count(open, true);
    List<Account> found =
        samples.stream()
            .map(accounts::of)
            .flatMap(Optional::stream)
            .map(Account::forAnyReader)
            .toList();
    return new Problems(
        Problems.of(status, found, seed -> queries.verdict(status.run(), seed).verdict()),
        waiting,
        underWay);
  }

  /** The text of a seed's smallest case. Call it behind a barrier. */
  public Optional<String> caseOf(String run, long seed) {
    return accounts
        .of(new TrialId(queries.run(run).source().commit(), seed))
        .map(Account::caseFile);
  }

  private static void check(InquestRequest request) {
    WorkerRules.check(request.worker(), request.holding());
    WorkerRules.checkList("'holding'", request.holding(), MAX_HELD);
    WorkerRules.checkList("'ended'", request.ended(), MAX_HELD);
    SubmissionRules.require(
        request.room() >= 0 && request.room() <= MAX_HELD, "'room' is from 0 to " + MAX_HELD);
    for (InquestRequest.Ended ended : request.ended()) {
      SubmissionRules.require(ended.id() != null, "An inquest has no 'id'");
      SubmissionRules.checkName("A commit's id", ended.id().commit());
      Account account = ended.account();
      if (account != null) {
        SubmissionRules.require(
            account.seed() == ended.id().seed() && isComplete(account),
            "An account lacks a part, or is of another seed");
        SubmissionRules.checkName("A cause", account.cause());
        SubmissionRules.limit(
            "An account", Documents.write(account).length, Limits.VERDICT_BYTES, "bytes");
      }
    }
  }

  private static boolean isComplete(Account account) {
    return account.story() != null
        && Stream.concat(Stream.of(account.conclusion()), account.story().stream())
            .allMatch(InquestService::isComplete)
        && account.timeline() != null
        && account.timeline().steps() != null
        && account.timeline().steps().stream().allMatch(InquestService::isComplete)
        && (account.timeline().offence() == null || isComplete(account.timeline().offence()));
  }

  private static boolean isComplete(Section part) {
    return part != null
        && part.title() != null
        && part.lines() != null
        && part.lines().stream().allMatch(Objects::nonNull);
  }

  private static boolean isComplete(Happening step) {
    return step != null && step.lane() != null && step.kind() != null && step.detail() != null;
  }
}
