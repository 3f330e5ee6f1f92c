package dev.tidemark.guard;

import java.util.List;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;

/**
 * Holds a restored watermark against the first records of a new deployment. Nothing in a job's
 * graph shows that it reads events again. But traffic that was ahead of the watermark is then
 * behind it.
 */
final class FirstRecords {
  /** More than a few stragglers. */
  static final int MOST_BEHIND = 32;

  /** A doubt that outlasts so many records is decided against the watermark. */
  static final int MOST_WAITING = 1_000;

  private final long restored;
  private final Lateness lateness;
  private boolean inDoubt;
  private int behind;
  private int waiting;

  FirstRecords(long restored, Lateness lateness, boolean inDoubt) {
    this.inDoubt = inDoubt;
    this.lateness = lateness;
    this.restored = restored;
  }

  /** Whether neither a record nor the sources' watermark has borne the restored one out. */
  boolean leaveInDoubt(long received) {
    return inDoubt && received < restored;
  }

  /**
   * Takes a record, its time, and the watermark that plain Flink would have. One that is ahead ends
   * the doubt, since the backlog of an idle partition may follow it.
   */
  boolean refute(Object value, long time, long received) {
    inDoubt &= time <= restored;
    if (!leaveInDoubt(received)) {
      return false;
    }
    behind += lateness.isTooLateOnlyBy(restored, received, value, time) ? 1 : 0;
    waiting += behind > 0 ? 1 : 0;
    return behind > MOST_BEHIND || waiting > MOST_WAITING;
  }

  /** Counts the records that a snapshot held. The next one decides, if they are too many. */
  void resume(List<? extends StreamRecord<?>> held) {
    held.stream()
        .filter(StreamRecord::hasTimestamp)
        .forEach(record -> refute(record.getValue(), record.getTimestamp(), Long.MIN_VALUE));
  }

  /**
   * A record that a doubted watermark would drop must wait, since a checkpoint would make that
   * final. Those after it wait too, to keep their order.
   */
  boolean mustWait(long received) {
    return behind > 0 && leaveInDoubt(received);
  }
}
