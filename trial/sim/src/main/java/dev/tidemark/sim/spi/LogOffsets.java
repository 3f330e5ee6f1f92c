package dev.tidemark.sim.spi;

import dev.tidemark.api.Partition;
import java.util.OptionalLong;

/** What a broker offers to a Kafka source, beyond what a pipeline on the API can ask. */
public interface LogOffsets {
  /** The simulated time from which a partition exists. Only a topic's last may be above 0. */
  long addedAtMillis(String topic, int partition);

  /** Starts reading a partition as {@code read_uncommitted} does, with the aborted records. */
  Partition openUncommitted(String topic, int partition, long offset);

  /**
   * Starts fetching a partition that the task has opened. The oracle sees only what the task then
   * reads itself, which it always can as far as was fetched.
   */
  Partition fetch(String topic, int partition, long offset, boolean committedOnly);

  /** The place of the newest version that a producer of the topic has used, and so registered. */
  int newestVersion(String topic);

  /** The offset of the next record to be appended. */
  long end(String topic, int partition);

  /**
   * The offset that follows all that will ever be appended, with the marker of the producer's last
   * transaction.
   */
  long finalEnd(String topic, int partition);

  /** The first record so far whose timestamp is not before the time. */
  OptionalLong firstSince(String topic, int partition, long epochMillis);

  /**
   * Where a reader starts that asks for a time within a recording. Empty for any other time or
   * input.
   */
  OptionalLong recordedSince(String topic, int partition, long epochMillis);

  /**
   * Says that the task aligns its watermarks, and whether it has paused a partition just now.
   * Records that it leaves unread no longer wake it, and such times count as backpressure.
   */
  void pausesPartitions(boolean now);

  /**
   * How long to wait before asking again whether all of the job's tasks have read their partitions
   * to the end, and left nothing for an unaligned checkpoint to save, or 0 if they have. It is also
   * 0 once a task aligns its watermarks, since that one may be waiting for the caller. Once the log
   * has ended, the wait counts as backpressure.
   */
  long millisUntilAllIsRead();

  /** Whether the contract lets a silent partition of this topic go idle. */
  boolean mayGoIdle(String topic);

  /** Whether it lets that happen in any of its inputs. */
  boolean anyTopicMayGoIdle();

  /** Notes on the timeline that the task will not find a partition that is yet to be added. */
  void undiscovered(String topic, int partition);

  /** Notes on the timeline that the task passes over all records before an offset. */
  void skipped(String topic, int partition, long offset);
}
