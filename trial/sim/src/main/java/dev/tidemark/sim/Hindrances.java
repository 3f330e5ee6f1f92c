package dev.tidemark.sim;

/**
 * What keeps one task from its input, and for how long it has: full outputs, watermark alignment,
 * the wait for other readers at the end, and pauses.
 */
final class Hindrances {
  private final Scheduler clock;
  private int fullOutputs;
  private boolean awaitsAlignment;
  private boolean awaitsTheEnd;
  private long countedUntilMillis;
  private long backpressuredMillis;
  private long pausedMillis;
  private long pausedUntilMillis;

  Hindrances(Scheduler clock) {
    this.clock = clock;
  }

  /** Notes that an output has filled up or has room again. True if that ends the backpressure. */
  boolean outputFullChanged(boolean full) {
    backpressuredMillis();
    fullOutputs += full ? 1 : -1;
    return fullOutputs == 0;
  }

  void awaitsAlignment(boolean now) {
    backpressuredMillis();
    awaitsAlignment = now;
  }

  void awaitsTheEnd(boolean now) {
    backpressuredMillis();
    awaitsTheEnd = now;
  }

  boolean backpressured() {
    return fullOutputs > 0;
  }

  /** Brings the count up to date. */
  long backpressuredMillis() {
    if (backpressured() || awaitsAlignment || awaitsTheEnd) {
      backpressuredMillis += clock.nowMillis() - countedUntilMillis;
    }
    countedUntilMillis = clock.nowMillis();
    return backpressuredMillis;
  }

  void paused(long millis, long untilMillis) {
    pausedMillis += millis;
    pausedUntilMillis = untilMillis;
  }

  /** A pause that strikes inside an action counts only once it has passed. */
  long pausedMillis() {
    return Math.max(0, pausedMillis - Math.max(0, pausedUntilMillis - clock.nowMillis()));
  }
}
