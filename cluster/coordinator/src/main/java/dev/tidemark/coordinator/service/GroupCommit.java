package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.schedule.Ruling;
import dev.tidemark.coordinator.schedule.Scheduler;
import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.VerdictCodec;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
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
      List<Ruling> rulings,
      long bytes,
      CompletableFuture<Receipt> receipt) {}

  private final Proposer proposer;
  private final Leadership leadership;
  private final Executor executor;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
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
    bytes +=
        report.results().stream()
            .map(Report.Result::reads)
            .filter(Objects::nonNull)
            .distinct()
            .mapToLong(reads -> EXECUTION_BYTES + reads.asked().size() * 16L / 3)
            .sum();
    List<Ruling> rulings = scheduler.reported(report);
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
    SaveEntry entry = new SaveEntry(proposer.version());
    batch.forEach(each -> entry.add(each.report(), each.verdicts(), each.rulings()));
    return entry.command(
        leadership
            .scheduler()
            .map(scheduler -> scheduler.milestones(entry.commits()))
            .orElse(List.of()),
        leadership.clock().epochMillis());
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
      batch.forEach(each -> each.receipt().complete(SaveEntry.receipt(each.rulings(), fates)));
    }
  }
}
