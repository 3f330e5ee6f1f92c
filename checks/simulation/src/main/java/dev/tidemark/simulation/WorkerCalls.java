package dev.tidemark.simulation;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.client.LeaderCalls;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A worker's calls, over the simulated network. */
record WorkerCalls(ModelWires caller, Onlooker onlooker) implements LeaderCalls {
  /** Sees both ends of the calls. */
  interface Onlooker {
    /** A node that believes it leads has handed these trials out. */
    default void leased(Lease lease, Host leader) {}

    /** A leader takes the report up. Returns what is to be told of the receipt that it makes. */
    default Consumer<Receipt> heard(Report report, Queries state) {
      return receipt -> {};
    }

    /** The worker has got the receipt. */
    default void acknowledged(Report report, Receipt receipt) {}
  }

  @Override
  public CompletableFuture<Lease> lease(LeaseRequest request) {
    return caller.call(
        Lease.class,
        request.waitMillis(),
        node ->
            node.work()
                .lease(request)
                .thenApply(
                    lease -> {
                      onlooker.leased(lease, node.log().host);
                      return lease;
                    }));
  }

  @Override
  public CompletableFuture<Receipt> report(Report report) {
    return caller
        .call(Receipt.class, 0, node -> reportTo(node, report))
        .whenComplete(
            (receipt, failure) -> {
              if (failure == null) {
                onlooker.acknowledged(report, receipt);
              }
            });
  }

  private CompletableFuture<Receipt> reportTo(CoordinatorNode.Services node, Report report) {
    Consumer<Receipt> answered =
        node.work().isServing() ? onlooker.heard(report, node.queries()) : receipt -> {};
    return node.work()
        .report(report)
        .thenApply(
            receipt -> {
              answered.accept(receipt);
              return receipt;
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
