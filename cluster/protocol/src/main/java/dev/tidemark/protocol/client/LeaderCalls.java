package dev.tidemark.protocol.client;

import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import java.util.concurrent.CompletableFuture;

/**
 * What a worker asks of whichever coordinator leads. A future fails as {@link ClusterClient}
 * throws.
 */
public interface LeaderCalls {
  CompletableFuture<Lease> lease(LeaseRequest request);

  /** Completes once the results are safe. */
  CompletableFuture<Receipt> report(Report report);

  CompletableFuture<Heartbeat.Reply> heartbeat(Heartbeat heartbeat);

  /** The worker's last heartbeat. What still runs there is cut short. */
  CompletableFuture<?> goodbye(Heartbeat last);
}
