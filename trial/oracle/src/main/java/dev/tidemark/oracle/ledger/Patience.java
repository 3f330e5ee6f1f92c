package dev.tidemark.oracle.ledger;

import org.jspecify.annotations.Nullable;

/**
 * How long the rows at one place may wait, in event time.
 *
 * @param stated the contract's {@code max-delay}, if it has one
 * @param windowMillis under a contract with a window, its size: a job's own may wait for that long
 * @param strict whether a row stalls though no timer is to blame
 * @param modelled whether a model says when the rows are due
 * @param knowsTimes false under a query, whose rows have no time to compare a timer with
 */
record Patience(
    @Nullable Long stated,
    long windowMillis,
    long spanMillis,
    boolean strict,
    boolean modelled,
    boolean knowsTimes) {

  /** Flink's manual advises to round timers up, so that there are fewer. */
  static final long USUAL_MILLIS = 5 * 60_000;

  /** A timer may be for a window's last millisecond or its end, or be rounded to a second. */
  static final long LEAST_MILLIS = 1_000;

  static final long THROUGHOUT_MILLIS = 60_000;

  /** By default, such a part of a trial is two windows. */
  private static final int MARGINS_IN_A_TRIAL = 60;

  long statedOr(long millis) {
    return stated == null ? millis : stated;
  }

  /** What says which rows are due, in words. */
  String source() {
    return modelled ? "the model" : knowsTimes ? "the contract" : "the query";
  }

  boolean forbids(long millis) {
    return stated != null && millis > stated;
  }

  /** For a wait that varies. */
  long millis() {
    return Math.max(LEAST_MILLIS, statedOr(Math.max(USUAL_MILLIS, windowMillis)));
  }

  /** For one that varies, but is no rounding and spares no row. */
  long throughoutMillis() {
    return Math.max(LEAST_MILLIS, statedOr(Math.max(THROUGHOUT_MILLIS, windowMillis)));
  }

  /** For one that is the same for all rows. */
  long steadyMillis() {
    return Math.max(LEAST_MILLIS, statedOr(windowMillis));
  }

  /** Before the checkpoints of grace begin. */
  long marginMillis() {
    return statedOr(windowMillis > 0 ? windowMillis : spanMillis / MARGINS_IN_A_TRIAL);
  }
}
