package dev.tidemark.guard;

import org.apache.flink.runtime.execution.SuppressRestartsException;

/**
 * Holds a restored watermark against the first records of a new deployment. Nothing in a job's
 * graph shows that it now stamps its events earlier, or reads them again. But traffic that was
 * ahead of the watermark is then all behind it. The watermark has been sent by then, so the job
 * must stop.
 */
final class FirstRecords {
  /** More than a few stragglers, and few enough to come before the first checkpoint. */
  static final int MOST_BEHIND = 32;

  static final String RESET =
      "start it from the savepoint with a new uid for the guard, and --allowNonRestoredState";

  private final long restored;
  private final Lateness lateness;
  private boolean inDoubt;
  private int behind;

  FirstRecords(long restored, Lateness lateness, boolean inDoubt) {
    this.lateness = lateness;
    this.restored = restored;
    this.inDoubt = inDoubt;
  }

  /** Takes a record, its time, and the watermark that plain Flink would have. */
  void check(Object value, long time, long received) {
    inDoubt &= time <= restored;
    if (inDoubt
        && lateness.isTooLateOnlyBy(restored, received, value, time)
        && ++behind > MOST_BEHIND) {
      throw new SuppressRestartsException(
          new IllegalStateException(
              "WatermarkGuard restored the watermark "
                  + restored
                  + ", and every record since is behind it, the last at "
                  + time
                  + ". The job stamps its events earlier than it did, or reads old ones, and would"
                  + " drop them as late. The savepoint is unharmed. To have the job count them, "
                  + RESET
                  + "."));
    }
  }
}
