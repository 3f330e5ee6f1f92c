package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.ClusterVersion;
import dev.tidemark.protocol.message.Member;
import dev.tidemark.protocol.message.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, raises the {@link ClusterVersion} once every member says that it supports it. */
public final class VersionService implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(VersionService.class);
  private static final long ROUND_MILLIS = 250;

  private final NodeService node;
  private final Proposer proposer;
  private final Queries queries;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("cluster-version"));

  public VersionService(NodeService node, Proposer proposer, Queries queries) {
    this.node = node;
    this.proposer = proposer;
    this.queries = queries;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task logs its own failures.
  public void start() {
    thread.scheduleWithFixedDelay(this::round, 0, ROUND_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Blocks. Does nothing once the cluster is at this release's version. */
  void round() {
    try {
      if (proposer.leads()) {
        require(ClusterVersion.CURRENT);
      }
    } catch (RuntimeException e) {
      LOG.debug("The members' releases will be compared again", e);
    }
  }

  /** Blocks. Returns the cluster's version, or throws and names who holds it below this one. */
  public ClusterVersion require(ClusterVersion needed) {
    if (!ClusterVersion.CURRENT.isAtLeast(needed)) {
      throw needed.awaited("the leader supports only " + ClusterVersion.CURRENT);
    }
    if (!proposer.allows(needed) && !Threads.await(proposer.read(() -> proposer.allows(needed)))) {
      // No older release has used a blank cluster, so one that is founded waits for nobody.
      if (!queries.version().equals(ClusterVersion.NONE) || queries.counters().runs() > 0) {
        requireSupport(node.settledMembers(), node.statuses());
      }
      Threads.await(proposer.propose(new Command.Raise(ClusterVersion.CURRENT)));
      LOG.info("The cluster is at version {}", ClusterVersion.CURRENT);
    }
    return queries.version();
  }

  static void requireSupport(List<Member> members, Map<String, NodeStatus> statuses) {
    for (Member member : members) {
      NodeStatus status = statuses.get(member.id());
      if (status != null && !status.knows(ClusterVersion.CURRENT)) {
        throw ClusterVersion.CURRENT.awaited(member.id() + " runs an older release");
      }
    }
    for (Member member : members) {
      if (!statuses.containsKey(member.id())) {
        throw new ApiException(
            ApiError.Code.UNAVAILABLE,
            "The upgrade to cluster version %s waits for %s. Start it, or remove it."
                .formatted(ClusterVersion.CURRENT, member.id()));
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
