package dev.tidemark.taps;

/** What the operator of one of the contract's stages does. */
public enum Step {
  /** It takes a record, whose timestamp is the time. */
  ARRIVED,
  /** A join takes a record of its other stream. */
  PARTNER_ARRIVED,
  /** A window fires with all that it holds. The time is its end less 1 ms. */
  FIRED,
  /**
   * An event-time timer fires. Of a window, only one that is later than its end and fires it, where
   * {@code Long.MAX_VALUE} stands for a processing-time timer.
   */
  TIMER,
  EMITTED,
  /** It emits a record to a side output. */
  EMITTED_ASIDE,
  /** It has done all that a watermark calls for, and passes that on. It is the time. */
  PASSED;

  public boolean isArrival() {
    return this == ARRIVED || this == PARTNER_ARRIVED;
  }
}
