package dev.tidemark.sim.spi;

import java.util.function.LongPredicate;

/**
 * Where a trial's input ends.
 *
 * @param endBeginsAtMillis the simulated time at which the first partition ends that was open
 * @param horizon an event time by which all that the input makes due has long been due
 * @param followsFarAheadEvent the later times that an event which is stamped far ahead may make due
 */
public record InputReach(
    long endBeginsAtMillis,
    long horizon,
    boolean hasFarAheadEvent,
    LongPredicate followsFarAheadEvent) {
  public boolean isOutOfReach(long time) {
    return time > horizon && !followsFarAheadEvent.test(time);
  }
}
