package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.schedule.Scheduler;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Contests;
import dev.tidemark.coordinator.state.VerdictCodec;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gathers reports into log entries. While two entries are in flight, reports pile up and go out
 * together in the next, so the batches grow with the load and an idle cluster waits for no timer.
 */
final class GroupCommit {
  private static final int ENTRIES_IN_FLIGHT = 2;
  private static final long ENTRY_BYTES = 1 << 20;
  private static final long REPORT_BYTES = 6 << 20;
  private static final long WAITING_BYTES = 64 << 20;
  private static final int EXECUTION_BYTES = 300;

  private record Waiting(
      Report report,
      Scheduler scheduler,
      List<byte[]> verdicts,
      List<Scheduler.Ruling> rulings,
      long bytes,
      CompletableFuture<Receipt> receipt) {}

  private final Proposer proposer;
  private final Leadership leadership;
  private final Executor executor;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final WithheldDifferences differences = new WithheldDifferences();
  private long waitingBytes;
  private int inFlight;

  GroupCommit(Proposer proposer, Leadership leadership, Executor executor) {
    this.proposer = proposer;
    this.leadership = leadership;
    this.executor = executor;
  }

  /** Tells the scheduler of the report now, and again once it is saved or has failed. */
  CompletableFuture<Receipt> save(Report report, Scheduler scheduler) {
    List<byte[]> verdicts =
        report.results().stream().map(result -> VerdictCodec.encode(result.verdict())).toList();
    long bytes =
        EXECUTION_BYTES
            + verdicts.stream()
                .mapToLong(verdict -> EXECUTION_BYTES + verdict.length * 4L / 3)
                .sum();
    bytes +=
        report.loaded().stream()
            .flatMap(loaded -> loaded.notes().stream())
            .mapToLong(String::length)
            .sum();
    bytes +=
        report.results().stream()
            .flatMap(
                result ->
                    Stream.concat(
                        result.verdict().coverage().stream(),
                        Stream.ofNullable(result.difference())))
            .distinct()
            .mapToLong(String::length)
            .sum();
    List<Scheduler.Ruling> rulings = scheduler.reported(report);
    Waiting added =
        new Waiting(report, scheduler, verdicts, rulings, bytes, new CompletableFuture<>());
    try {
      enqueue(added);
    } catch (ApiException refused) {
      land(List.of(added));
      return CompletableFuture.failedFuture(refused);
    }
    sendNext();
    return added.receipt();
  }

  private synchronized void enqueue(Waiting added) {
    if (added.bytes() > REPORT_BYTES) {
      throw new ApiException(ApiError.Code.TOO_LARGE, "The report is too large; send it in parts");
    }
    if (waitingBytes > WAITING_BYTES) {
      throw new ApiException(ApiError.Code.OVERLOADED, "Too many reports are waiting");
    }
    waiting.add(added);
    waitingBytes += added.bytes();
  }

  /** One call for all, or each receipt would wait for the scheduler's lock after the one before. */
  private static void land(List<Waiting> batch) {
    Map<Scheduler, List<TrialId>> trials = new LinkedHashMap<>();
    for (Waiting each : batch) {
      List<TrialId> landed = trials.computeIfAbsent(each.scheduler(), any -> new ArrayList<>());
      for (Report.Result result : each.report().results()) {
        landed.add(new TrialId(result.commit(), result.verdict().seed()));
      }
    }
    trials.forEach(Scheduler::landed);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Its outcome goes to the receipts.
  private void sendNext() {
    List<Waiting> batch = take();
    if (!batch.isEmpty()) {
      CompletableFuture.completedFuture(batch)
          .thenCompose(all -> proposer.propose(command(all)))
          .whenCompleteAsync((reply, failure) -> answer(batch, reply, failure), executor);
    }
  }

  private synchronized List<Waiting> take() {
    List<Waiting> batch = new ArrayList<>();
    long bytes = 0;
    while (inFlight < ENTRIES_IN_FLIGHT && !waiting.isEmpty() && bytes < ENTRY_BYTES) {
      Waiting next = waiting.remove();
      batch.add(next);
      bytes += next.bytes();
    }
    waitingBytes -= bytes;
    inFlight += batch.isEmpty() ? 0 : 1;
    return batch;
  }

  private Command command(List<Waiting> batch) {
    List<Contests.Note> notes =
        batch.stream()
            .flatMap(each -> each.rulings().stream())
            .map(Scheduler.Ruling::contest)
            .filter(Objects::nonNull)
            .toList();
    Command.Save save = saveOf(batch);
    return notes.isEmpty() || !proposer.allows(Contests.SINCE)
        ? save
        : new Command.Contest(save, notes);
  }

  private Command.Save saveOf(List<Waiting> batch) {
    Map<String, Integer> cells = new LinkedHashMap<>();

    List<Command.Execution> executions = new ArrayList<>();
    Map<String, Report.Loaded> loaded = new LinkedHashMap<>();
    Set<String> commits = new HashSet<>();
    for (Waiting each : batch) {
      each.report().loaded().forEach(notes -> loaded.putIfAbsent(notes.commit(), notes));
      for (int i = 0; i < each.verdicts().size(); i++) {
        Scheduler.Ruling ruling = each.rulings().get(i);
        Report.Result reported = each.report().results().get(i);
        if (ruling.withheld()) {
          differences.keep(reported);
          continue;
        }
        Report.Result result = differences.addedTo(reported);
        commits.add(result.commit());
        executions.add(
            execution(each.report().worker().id(), result, each.verdicts().get(i), ruling, cells));
        Scheduler.Dissent dissent = ruling.dissent();
        if (dissent != null) {
          byte[] verdict = VerdictCodec.encode(dissent.result().verdict());
          executions.add(execution(dissent.worker(), dissent.result(), verdict, ruling, cells));
        }
      }
    }
    return new Command.Save(
        executions,
        List.copyOf(cells.keySet()),
        List.copyOf(loaded.values()),
        leadership.scheduler().map(scheduler -> scheduler.milestones(commits)).orElse(List.of()),
        leadership.clock().epochMillis());
  }

  private Command.Execution execution(
      String worker,
      Report.Result result,
      byte[] verdict,
      Scheduler.Ruling ruling,
      Map<String, Integer> cells) {
    BitSet coverage = new BitSet();
    for (String cell : result.verdict().coverage()) {
      coverage.set(cells.computeIfAbsent(cell, unseen -> cells.size()));
    }
    return new Command.Execution(
        result.commit(),
        result.verdict().seed(),
        verdict,
        coverage.toByteArray(),
        worker.hashCode(),
        result.process(),
        result.wallMillis(),
        ruling.confirmed(),
        ruling.alone(),
        result.difference(),
        ruling.locating() || result.locating(),
        proposer.allows(Command.Execution.WITH_JDK) ? result.jdk() : null);
  }

  private void answer(List<Waiting> batch, Command.@Nullable Reply reply, Throwable failure) {
    synchronized (this) {
      inFlight--;
    }
    sendNext();
    land(batch);
    if (reply == null) {
      batch.forEach(each -> each.receipt().completeExceptionally(failure));
    } else {
      Iterator<Receipt.Fate> fates = reply.fates().iterator();
      batch.forEach(each -> each.receipt().complete(receiptOf(each, fates)));
    }
  }

  /**
   * The entry has a fate for each result but those that were withheld from it, and for each
   * dissent.
   */
  private static Receipt receiptOf(Waiting report, Iterator<Receipt.Fate> fates) {
    List<Receipt.Fate> own = new ArrayList<>();
    for (Scheduler.Ruling ruling : report.rulings()) {
      own.add(ruling.withheld() ? Receipt.Fate.UNCONFIRMED : fates.next());
      if (ruling.dissent() != null) {
        fates.next();
      }
    }
    return new Receipt(own);
  }
}
