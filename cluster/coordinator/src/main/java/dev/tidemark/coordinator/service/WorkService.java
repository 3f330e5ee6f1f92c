package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.artifact.Tracker;
import dev.tidemark.coordinator.schedule.Scheduler;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.Chunks;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.SourceRequest;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.message.Workers;
import dev.tidemark.protocol.reuse.Reads;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Leases, reports, heartbeats and the tracker: all that workers ask of the leader. */
public final class WorkService {
  private static final int KNOWN_COMMITS = 10_000;
  private static final int CHUNKS_PER_ASK = 256;

  private final Proposer proposer;
  private final Queries queries;
  private final Leadership leadership;
  private final GroupCommit groupCommit;
  private final Tracker tracker = new Tracker(Leadership::monotonicMillis, new Random());
  private final Map<String, String> harnessByCommit = new ConcurrentHashMap<>();
  private final LongAdder savedVerdicts = new LongAdder();

  public WorkService(Proposer proposer, Queries queries, Leadership leadership, Executor executor) {
    this.proposer = proposer;
    this.queries = queries;
    this.leadership = leadership;
    groupCommit = new GroupCommit(proposer, leadership, executor);
  }

  public boolean isServing() {
    return leadership.scheduler().isPresent();
  }

  private Scheduler scheduler() {
    return leadership.scheduler().orElseThrow(proposer::notLeading);
  }

  public CompletableFuture<Lease> lease(LeaseRequest request) {
    WorkerRules.check(request.worker(), request.holding());
    SubmissionRules.limit("The wait", request.waitMillis(), Limits.WAIT_MILLIS, "milliseconds");
    return scheduler().lease(request);
  }

  public Heartbeat.Reply heartbeat(Heartbeat heartbeat) {
    WorkerRules.check(heartbeat);
    return scheduler().heartbeat(heartbeat);
  }

  public void goodbye(Heartbeat last) {
    WorkerRules.check(last);
    scheduler().goodbye(last);
  }

  public CompletableFuture<Receipt> report(Report given) {
    Report whole = WorkerRules.check(given);
    Scheduler scheduler = scheduler();

    if (whole.results().stream().allMatch(result -> harnessOf(result.commit()) != null)) {
      return save(whole, scheduler);
    }
    // A node that was deposed and is elected again may not have applied the commit yet.
    return proposer.read(this::scheduler).thenCompose(current -> save(whole, current));
  }

  private CompletableFuture<Receipt> save(Report whole, Scheduler scheduler) {
    List<Report.Result> results = new ArrayList<>();
    List<Optional<Receipt.Fate>> leftOut = new ArrayList<>();
    for (Report.Result result : whole.results()) {
      if (whole.worker().harness().equals(harnessOf(result.commit()))) {
        // A whole fleet sends the same few sets at once, and the log needs each only once.
        Reads reads = result.reads();
        results.add(
            reads == null || result.isCleanFailure()
                ? result
                : result.withReads(queries.shortened(result.commit(), reads)));
        leftOut.add(Optional.empty());
      } else {
        leftOut.add(Optional.of(Receipt.Fate.UNWANTED));
      }
    }
    Report report = new Report(whole.worker(), results, whole.loaded(), whole.problems());
    return groupCommit.save(report, scheduler).thenApply(receipt -> widen(receipt, leftOut));
  }

  private Receipt widen(Receipt receipt, List<Optional<Receipt.Fate>> leftOut) {
    savedVerdicts.add(Collections.frequency(receipt.fates(), Receipt.Fate.SAVED));
    Iterator<Receipt.Fate> fates = receipt.fates().iterator();
    return new Receipt(leftOut.stream().map(fate -> fate.orElseGet(fates::next)).toList());
  }

  private @Nullable String harnessOf(String commit) {
    if (harnessByCommit.size() > KNOWN_COMMITS) {
      harnessByCommit.clear();
    }
    return harnessByCommit.computeIfAbsent(commit, id -> queries.harnessOf(id).orElse(null));
  }

  /**
   * @param address the address that the worker calls from
   */
  public SourceRequest.Reply sources(String address, SourceRequest request) {
    WorkerRules.checkList("'chunks'", request.chunks(), CHUNKS_PER_ASK);
    WorkerRules.checkList("'failed'", request.failed(), 20_000);
    WorkerRules.checkList("'got'", request.got(), CHUNKS_PER_ASK);
    request.got().forEach(SubmissionRules::checkDigest);
    request.chunks().forEach(SubmissionRules::checkDigest);
    SubmissionRules.require(request.port() >= 0 && request.port() < 65_536, "'port' is not a port");
    proposer.requireLeader();
    return tracker.sources(new Member("", address, request.port(), 0).url(), request);
  }

  public Chunks expect(Chunks chunks) {
    WorkerRules.checkList("'sha256'", chunks.sha256(), Limits.EXPECTED_CHUNKS);
    chunks.sha256().forEach(SubmissionRules::checkDigest);
    scheduler().expect(chunks.sha256());
    return chunks;
  }

  /** It may block for seconds. */
  public CompletableFuture<Trust> changeTrust(Trust.Change change) {
    Integer witnesses = change.witnesses();
    SubmissionRules.require(
        witnesses == null || witnesses == 1 || witnesses == 2,
        "A failure takes 1 or 2 witnesses, not " + witnesses);
    Stream.of(change.distrust(), change.restore())
        .filter(Objects::nonNull)
        .forEach(machine -> SubmissionRules.checkName("The machine's id", machine));
    String sick = change.distrust();
    boolean isKnown =
        sick != null && (scheduler().hasWorkerOn(sick) || queries.mayHaveAResultFrom(sick));
    return proposer
        .propose(new Command.ChangeTrust(change, isKnown, leadership.clock().epochMillis()))
        .thenApply(reply -> queries.trust());
  }

  public Workers workers() {
    return scheduler().workers();
  }

  /** How many verdicts this node has saved as leader since it started. */
  public long savedVerdicts() {
    return savedVerdicts.sum();
  }
}
