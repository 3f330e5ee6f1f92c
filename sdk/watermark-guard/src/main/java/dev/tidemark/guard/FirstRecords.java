package dev.tidemark.guard;

import java.util.ArrayList;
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

  /** A doubt that outlasts so many records speaks against the watermark. */
  static final int MOST_WAITING = 1_000;

  /** So much of a burst has to do for a judgment. */
  static final int MOST_HELD = 10_000;

  /** Traffic is at least so many times as dense in event time as its stragglers. */
  private static final int DENSER = 8;

  private final long restored;
  private final Lateness lateness;

  /** The times of the records that wait. */
  private final List<Long> waiting = new ArrayList<>();

  private boolean inDoubt;
  private int behind;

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
   * the doubt, since the backlog of an idle partition may follow it, unless too many came before.
   */
  boolean refute(Object value, long time, long received) {
    inDoubt &= time <= restored || areTooMany();
    if (!leaveInDoubt(received)) {
      return false;
    }
    behind += lateness.isTooLateOnlyBy(restored, received, value, time) ? 1 : 0;
    if (behind > 0) {
      waiting.add(time);
    }
    return waiting.size() > MOST_HELD && refuteByBurst(received);
  }

  /** Of the records that have refuted the watermark. */
  long firstTime() {
    return waiting.get(0);
  }

  private boolean areTooMany() {
    return behind > MOST_BEHIND || waiting.size() > MOST_WAITING;
  }

  /**
   * Judges too many records, once anything else follows them. An operator that waits for the
   * watermark, as a join does, sends the oldest first, so all stragglers come before the traffic.
   */
  boolean refuteByBurst(long received) {
    if (!areTooMany() || !leaveInDoubt(received)) {
      return false;
    }
    inDoubt = !areStragglers();
    return inDoubt;
  }

  /**
   * Events that are read again, or were moved back, lie as close to each other as those ahead of
   * the watermark. This takes the middle half of them, which no few wrong clocks can stretch.
   */
  private boolean areStragglers() {
    long[] old =
        waiting.stream()
            .mapToLong(time -> time)
            .filter(time -> time <= restored)
            .sorted()
            .toArray();
    double stretch = (double) old[old.length * 3 / 4] - old[old.length / 4];
    long ahead =
        waiting.stream().filter(time -> time > restored && time <= restored + stretch).count();
    return ahead >= DENSER * old.length / 2;
  }

  /** Counts the records that a snapshot held. What comes next decides, if they are too many. */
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
