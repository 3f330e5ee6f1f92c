package dev.tidemark.coordinator.service;

import dev.tidemark.coordinator.state.Likeness;
import dev.tidemark.coordinator.state.Queries;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the leader bring each new failure to the commits that are the same in all that its trials
 * read. It compares jars, so it needs a thread that nothing else waits for.
 */
public final class FailureSpreader {
  private static final Logger LOG = LoggerFactory.getLogger(FailureSpreader.class);

  private final Proposer proposer;
  private final Queries queries;
  private final Likeness.Comparison comparison;
  private CompletableFuture<?> spreading = CompletableFuture.completedFuture(true);

  public FailureSpreader(Proposer proposer, Queries queries, Likeness.Comparison comparison) {
    this.proposer = proposer;
    this.queries = queries;
    this.comparison = comparison;
  }

  public void tick() {
    try {
      if (proposer.leads() && spreading.isDone()) {
        queries.toSpread(comparison).ifPresent(command -> spreading = proposer.propose(command));
      }
    } catch (RuntimeException e) {
      LOG.error("A failure could not be brought to other commits; it will be tried again", e);
    }
  }
}
