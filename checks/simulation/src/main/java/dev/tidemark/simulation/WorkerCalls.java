package dev.tidemark.simulation;

import dev.tidemark.protocol.client.LeaderCalls;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A worker's calls, over the simulated network. */
record WorkerCalls(ModelWires caller, BiConsumer<Report, Receipt> onReceipt)
    implements LeaderCalls {
  @Override
  public CompletableFuture<Lease> lease(LeaseRequest request) {
    return caller.call(Lease.class, request.waitMillis(), node -> node.work().lease(request));
  }

  @Override
  public CompletableFuture<Receipt> report(Report report) {
    return caller
        .call(Receipt.class, 0, node -> node.work().report(report))
        .whenComplete(
            (receipt, failure) -> {
              if (failure == null) {
                onReceipt.accept(report, receipt);
              }
            });
  }

  @Override
  public CompletableFuture<Heartbeat.Reply> heartbeat(Heartbeat heartbeat) {
    return caller.call(
        Heartbeat.Reply.class,
        0,
        node -> CompletableFuture.completedFuture(node.work().heartbeat(heartbeat)));
  }

  @Override
  public CompletableFuture<?> goodbye(Heartbeat last) {
    return caller.call(
        Boolean.class,
        0,
        node -> {
          node.work().goodbye(last);
          return CompletableFuture.completedFuture(true);
        });
  }
}
