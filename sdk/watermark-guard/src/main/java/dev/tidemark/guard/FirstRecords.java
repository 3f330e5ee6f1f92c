package dev.tidemark.guard;

/**
 * Holds a restored watermark against the first records of a new deployment. Nothing in a job's
 * graph shows that it now decodes its times otherwise, or reads events again. But traffic that was
 * ahead of the watermark is then behind it.
 */
final class FirstRecords {
  /** More than a few stragglers, and few enough to come before the first checkpoint. */
  static final int MOST_BEHIND = 32;

  private final long restored;
  private final Lateness lateness;
  private int surplus;

  FirstRecords(long restored, Lateness lateness) {
    this.lateness = lateness;
    this.restored = restored;
  }

  /**
   * Takes a record, its time, and the watermark that plain Flink would have. True once some stretch
   * has over {@link #MOST_BEHIND} more records that the watermark drops than records ahead of it.
   */
  boolean refute(Object value, long time, long received) {
    if (time > restored) {
      surplus = Math.max(0, surplus - 1);
      return false;
    }
    return received < restored
        && lateness.isTooLateOnlyBy(restored, received, value, time)
        && ++surplus > MOST_BEHIND;
  }
}
