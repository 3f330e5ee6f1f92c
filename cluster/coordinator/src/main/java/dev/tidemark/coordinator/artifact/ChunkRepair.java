package dev.tidemark.coordinator.artifact;

import dev.tidemark.coordinator.state.Effects;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.http.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's chunks equal to those that its commits use: copies what is missing from other
 * coordinators, reads a few old chunks now and then to find rot, and has the rest swept.
 */
public final class ChunkRepair implements Effects.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkRepair.class);
  private static final int CHUNKS_PER_ROUND = 512;
  private static final int SCRUBBED_PER_SWEEP = 64;

  private final LocalChunks localChunks;
  private final Queries queries;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Threads.named("chunk-healer"));

  /** The state is surveyed after each start and each snapshot; these count both sides of that. */
  private final AtomicLong surveysDue = new AtomicLong(1);

  private volatile long surveysDone;
  private int scrubbed;

  public ChunkRepair(LocalChunks localChunks, Queries queries) {
    this.localChunks = localChunks;
    this.queries = queries;
  }

  /**
   * @param current whether this node's state is known to be up to date
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The tasks log their own failures.
  public void start(long sweepMillis, BooleanSupplier current) {
    thread.scheduleWithFixedDelay(() -> attempt(this::heal), 0, 200, TimeUnit.MILLISECONDS);
    thread.scheduleWithFixedDelay(
        () -> attempt(() -> sweep(current)), sweepMillis, sweepMillis, TimeUnit.MILLISECONDS);
  }

  private void attempt(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      if (!thread.isShutdown()) {
        LOG.warn("The artifacts could not be looked after; this will be tried again", e);
      }
    }
  }

  @Override
  public void applied(Effects effects) {
    effects.chunks().forEach(this::want);
  }

  @Override
  public void replaced() {
    surveysDue.incrementAndGet();
  }

  private void want(String sha256) {
    if (!localChunks.store.has(sha256)) {
      localChunks.missing().add(sha256);
    }
  }

  private void heal() {
    long due = surveysDue.get();
    if (surveysDone < due) {
      queries.forEachChunk(this::want);
      surveysDone = due;
    }
    List<String> round = new ArrayList<>(localChunks.missing());
    if (round.isEmpty()) {
      return;
    }
    // Shuffled, so that chunks which nobody can supply do not keep the others waiting.
    Collections.shuffle(round);
    round = round.subList(0, Math.min(round.size(), CHUNKS_PER_ROUND));
    List<Boolean> healed =
        Threads.map(
            "chunk-heal",
            4,
            round,
            sha256 -> !queries.usesChunk(sha256) || localChunks.fetch(sha256, null));
    localChunks.sync();
    for (int i = 0; i < round.size(); i++) {
      if (healed.get(i)) {
        localChunks.missing().remove(round.get(i));
      }
    }
  }

  private void sweep(BooleanSupplier current) {
    try {
      if (current.getAsBoolean()) {
        localChunks.sweep();
      }
      queries.forEachChunk(this::want);
      List<String> all = localChunks.store.digests();
      for (int i = 0; i < Math.min(all.size(), SCRUBBED_PER_SWEEP); i++) {
        scrubbed = (scrubbed + 1) % all.size();
        localChunks.readLocal(all.get(scrubbed));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** At least one, until the state has been surveyed. */
  public int missingChunks() {
    return Math.max(surveysDone == surveysDue.get() ? 0 : 1, localChunks.missing().size());
  }

  public boolean whole() {
    return missingChunks() == 0;
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
