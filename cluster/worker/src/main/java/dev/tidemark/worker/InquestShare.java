package dev.tidemark.worker;

import java.util.function.LongSupplier;

/**
 * The time that a worker may spend on causes while trials wait for it: a twentieth of its slots'.
 * An inquest that has begun may overdraw it, and the next then waits the longer.
 */
final class InquestShare {
  private static final int ONE_IN = 20;
  private static final long ENOUGH_TO_BEGIN_MILLIS = 10_000;
  private static final long MOST_SAVED_MILLIS = 120_000;

  private final int slots;
  private final LongSupplier clockMillis;
  private long countedUntilMillis;
  private double savedMillis;

  InquestShare(int slots, LongSupplier clockMillis) {
    this.slots = slots;
    this.clockMillis = clockMillis;
    countedUntilMillis = clockMillis.getAsLong();
  }

  /** A worker with one slot never may, since nothing would then run the trials that it holds. */
  synchronized boolean allowsOne() {
    spend(0);
    return slots > 1 && savedMillis >= ENOUGH_TO_BEGIN_MILLIS;
  }

  synchronized void spend(long millis) {
    long now = clockMillis.getAsLong();
    double earned = (double) (now - countedUntilMillis) * slots / ONE_IN;
    savedMillis = Math.min(MOST_SAVED_MILLIS, savedMillis + earned - millis);
    countedUntilMillis = now;
  }
}
