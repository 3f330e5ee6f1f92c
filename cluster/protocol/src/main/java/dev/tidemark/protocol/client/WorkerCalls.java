package dev.tidemark.protocol.client;

import dev.tidemark.protocol.http.Answer;
import dev.tidemark.protocol.http.Call;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** {@link LeaderCalls} as calls of the API. */
public record WorkerCalls(Function<Call, CompletableFuture<Answer>> leader) implements LeaderCalls {
  @Override
  public CompletableFuture<Lease> lease(LeaseRequest request) {
    return ask(Call.post("/v1/leases", request).heldFor(request.waitMillis()), Lease.class);
  }

  /** A report too large for one request is sent in halves. */
  @Override
  public CompletableFuture<Receipt> report(Report report) {
    List<Report.Result> results = report.results();
    Call call = Call.post("/v1/reports", report);
    boolean fits =
        results.size() <= Limits.RESULTS_PER_REPORT
            && call.body().length <= Limits.REQUEST_BYTES / 4;
    if (fits || results.size() <= 1) {
      return ask(call, Receipt.class);
    }
    int half = results.size() / 2;
    Report first =
        new Report(report.worker(), results.subList(0, half), report.loaded(), List.of());
    Report second =
        new Report(
            report.worker(), results.subList(half, results.size()), List.of(), report.problems());
    return report(first).thenCompose(one -> report(second).thenApply(other -> joined(one, other)));
  }

  private static Receipt joined(Receipt one, Receipt other) {
    return new Receipt(Stream.concat(one.fates().stream(), other.fates().stream()).toList());
  }

  @Override
  public CompletableFuture<Heartbeat.Reply> heartbeat(Heartbeat heartbeat) {
    return ask(Call.post("/v1/heartbeats", heartbeat), Heartbeat.Reply.class);
  }

  @Override
  public CompletableFuture<?> goodbye(Heartbeat last) {
    return leader.apply(Call.post("/v1/goodbyes", last));
  }

  private <T> CompletableFuture<T> ask(Call call, Class<T> type) {
    return leader.apply(call).thenApply(answer -> answer.as(type));
  }
}
