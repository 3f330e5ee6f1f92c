package dev.tidemark.worker;

import dev.tidemark.protocol.client.ClusterClient;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What a worker asks of whichever coordinator leads. A future fails as {@link ClusterClient}
 * throws.
 */
public interface LeaderCalls {
  CompletableFuture<Lease> lease(LeaseRequest request);

  CompletableFuture<Receipt> report(Report report);

  CompletableFuture<Heartbeat.Reply> heartbeat(Heartbeat heartbeat);

  CompletableFuture<?> goodbye(Heartbeat last);

  /** Each call blocks one of the threads. */
  static LeaderCalls through(ClusterClient client, Executor threads) {
    return new LeaderCalls() {
      @Override
      public CompletableFuture<Lease> lease(LeaseRequest request) {
        return CompletableFuture.supplyAsync(() -> client.lease(request), threads);
      }

      @Override
      public CompletableFuture<Receipt> report(Report report) {
        return CompletableFuture.supplyAsync(() -> client.report(report), threads);
      }

      @Override
      public CompletableFuture<Heartbeat.Reply> heartbeat(Heartbeat heartbeat) {
        return CompletableFuture.supplyAsync(() -> client.heartbeat(heartbeat), threads);
      }

      @Override
      public CompletableFuture<?> goodbye(Heartbeat last) {
        return CompletableFuture.runAsync(() -> client.goodbye(last), threads);
      }
    };
  }
}
