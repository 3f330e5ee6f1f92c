package dev.tidemark.worker;

import dev.tidemark.protocol.client.LeaderCalls;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.stream.EventLoop;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Sends results one report at a time. Those that finish while a report is on its way form the next
 * one, so batches grow with the load. A failure, or a worker's last result, is never held back.
 */
final class Reporter {
  /** Spares the leader a replicated write for every tiny trial of every busy worker. */
  private static final long BUSY_INTERVAL_MILLIS = 50;

  private final LeaderCalls leader;
  private final HeldTrials held;

  private final EventLoop loop;
  private final SavedReads savedReads = new SavedReads();
  private long lastMillis;

  Reporter(LeaderCalls leader, HeldTrials held, EventLoop loop) {
    this.leader = leader;
    this.held = held;
    this.loop = loop;
    lastMillis = loop.nowMillis();
  }

  /**
   * Reports, or waits for a reason to. If this fails, the results are kept and go out with the next
   * report.
   */
  CompletableFuture<Integer> reportOnce() {
    // Asked for first, so that no change falls between the look and the wait.
    CompletableFuture<Integer> changed = held.nextChange().thenApply(any -> 0);
    if (!held.hasNews()) {
      return changed;
    }
    long earlyMillis = lastMillis + BUSY_INTERVAL_MILLIS - loop.nowMillis();
    if (earlyMillis > 0 && held.newsCanWait()) {
      loop.after(earlyMillis, () -> changed.complete(0));
      return changed;
    }
    lastMillis = loop.nowMillis();
    Report report = held.news();
    return send(report, () -> sendApart(report))
        .thenApply(
            done -> {
              held.acknowledged(report);
              return 0;
            });
  }

  /** One result that can never be saved must not hold back the rest for ever. */
  private CompletableFuture<Boolean> sendApart(Report report) {
    CompletableFuture<Boolean> sent =
        send(
            new Report(report.worker(), List.of(), report.loaded(), report.problems()),
            Reporter::giveUp);
    for (Report.Result result : report.results()) {
      sent =
          sent.thenCompose(
              previous ->
                  send(
                      alone(report, result),
                      () -> send(alone(report, unsavable(result)), Reporter::giveUp)));
    }
    return sent;
  }

  private static CompletableFuture<Boolean> giveUp() {
    return CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<Boolean> send(
      Report report, Supplier<CompletableFuture<Boolean>> ifRefused) {
    Report shortened = savedReads.shorten(report);
    return leader
        .report(shortened)
        .thenApply(
            receipt -> {
              savedReads.note(shortened, receipt);
              return true;
            })
        .exceptionallyCompose(
            failure ->
                LoopLog.unwrapped(failure) instanceof ApiException refusal
                        && (refusal.code() == ApiError.Code.BAD_INPUT
                            || refusal.code() == ApiError.Code.TOO_LARGE)
                    ? ifRefused.get()
                    : CompletableFuture.failedFuture(failure));
  }

  private static Report alone(Report report, Report.Result result) {
    return new Report(report.worker(), List.of(result), List.of(), List.of());
  }

  private static Report.Result unsavable(Report.Result result) {
    Verdict verdict = result.verdict();
    String reason =
        "the coordinator refused the verdict (" + verdict.outcome() + ") as too large or malformed";
    return new Report.Result(
        result.commit(),
        Verdict.inconclusive(verdict.seed(), reason),
        result.process(),
        result.wallMillis(),
        null);
  }
}
