package dev.tidemark.guard;

/**
 * Holds a restored watermark against the first records of a new deployment. Nothing in a job's
 * graph shows that it now decodes its times otherwise, or reads events again. But traffic that was
 * ahead of the watermark is then behind it.
 */
final class FirstRecords {
  /**
   * More than a few stragglers, and few enough that they mostly come before the first checkpoint.
   */
  static final int MOST_BEHIND = 32;

  private final long restored;
  private final Lateness lateness;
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
   * the doubt, since the backlog of an idle partition may follow it.
   */
  boolean refute(Object value, long time, long received) {
    inDoubt &= time <= restored;
    return inDoubt
        && lateness.isTooLateOnlyBy(restored, received, value, time)
        && ++behind > MOST_BEHIND;
  }
}
