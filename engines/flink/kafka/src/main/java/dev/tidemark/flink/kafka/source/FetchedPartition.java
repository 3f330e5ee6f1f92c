package dev.tidemark.flink.kafka.source;

import dev.tidemark.api.Partition;
import dev.tidemark.sim.spi.LogOffsets;
import org.jspecify.annotations.Nullable;

/** A consumer's position in one partition. It is ahead of the reader's by what has been fetched. */
public final class FetchedPartition {
  private final LogOffsets log;
  private final LogSplit split;
  private final boolean committedOnly;
  private @Nullable Partition records;
  private long position;

  /** Whether {@link #records} is on one that no poll has returned yet. */
  private boolean holdsOne;

  private boolean paused;

  /**
   * @param position where a consumer starts that does not seek, or seeks the end. The reader has
   *     asked the broker for that in this very step
   */
  FetchedPartition(LogOffsets log, LogSplit split, boolean committedOnly, long position) {
    this.log = log;
    this.split = split;
    this.committedOnly = committedOnly;
    this.position = position;
  }

  public void seek(long offset) {
    position = offset;
    records = null;
    holdsOne = false;
  }

  public long position() {
    return position;
  }

  public void setPaused(boolean now) {
    paused = now;
  }

  /** Whether a poll would return a record, or move the position. */
  public boolean hasNews() {
    return !paused && (holdsOne() || position < afterMarkers());
  }

  /** The next record of a poll, until the next call. If there is none, it passes any marker. */
  public @Nullable Partition next() {
    if (paused) {
      return null;
    }
    if (!holdsOne()) {
      position = afterMarkers();
      return null;
    }
    holdsOne = false;
    position = cursor().offset() + 1;
    return records;
  }

  private boolean holdsOne() {
    holdsOne = holdsOne || cursor().next();
    return holdsOne;
  }

  private long afterMarkers() {
    if (cursor().lagging()) {
      return position;
    }
    return Math.max(
        position,
        cursor().finished()
            ? log.finalEnd(split.input(), split.partition())
            : log.end(split.input(), split.partition()));
  }

  private Partition cursor() {
    if (records == null) {
      records = log.fetch(split.input(), split.partition(), position, committedOnly);
    }
    return records;
  }
}
