package dev.tidemark.coordinator.service;

import dev.tidemark.consensus.ReplicatedLog;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.Retention;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.NodeStatus;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restored cluster from serving until a majority holds the backup's jars. A submit secures
 * its own, but a backup may have been restored on a single disk.
 *
 * <p>A state is the cluster's own once its {@link Retention} is settled there, so that waits for
 * this too. Each node finds out for itself, and remembers it until it stops.
 */
public final class RestoredJars implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RestoredJars.class);
  private static final long ROUND_MILLIS = 100;
  private static final String WAITING =
      "The restored cluster serves once a majority has copied the backup's jars. If the restored disk is lost before that, restore it again.";

  private final String cluster;
  private final ReplicatedLog log;
  private final Queries queries;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("restored-jars"));
  private volatile boolean safe;

  public RestoredJars(String cluster, ReplicatedLog log, Queries queries) {
    this.cluster = cluster;
    this.log = log;
    this.queries = queries;
  }

  /**
   * @param statuses what each member that answers says of itself
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  public void start(Supplier<Map<String, NodeStatus>> statuses, Runnable onceSafe) {
    thread.scheduleWithFixedDelay(
        () -> round(statuses, onceSafe), 0, ROUND_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Why the cluster may not serve yet. A node that is still catching up cannot tell. */
  public Optional<String> obstacle() {
    if (safe || !log.status().hasCaughtUp()) {
      return Optional.empty();
    }
    Retention retention = queries.retention();
    boolean unused = retention.cluster().isEmpty() && queries.counters().runs() == 0;
    if (unused || retention.isSettledIn(cluster) || log.members().size() == 1) {
      safe = true;
      return Optional.empty();
    }
    return Optional.of(WAITING);
  }

  private void round(Supplier<Map<String, NodeStatus>> statuses, Runnable onceSafe) {
    try {
      if (obstacle().isPresent()
          && statuses.get().values().stream().filter(NodeStatus::holdsEveryJar).count()
              > log.members().size() / 2) {
        safe = true;
      }
      if (safe) {
        onceSafe.run();
        thread.shutdown();
      }
    } catch (RuntimeException e) {
      LOG.debug("The members will be asked again for their jars", e);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
