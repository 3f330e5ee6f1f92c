package dev.tidemark.taps;

import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/**
 * The times of the event-time timers that emitted records, in one operator or model. Only the
 * earliest ones and the last are kept.
 */
public final class TimerTimes {
  /** With fewer, timers that are rounded up may all be equally late by chance. */
  private static final int MANY = 20;

  /** A history that was rolled back may have had timers that the model has not. */
  private static final int KEPT = 2 * MANY;

  /** A timer may be for a window's last millisecond or its end, or be rounded to a second. */
  private static final long PATIENCE_MILLIS = 1_000;

  private final NavigableSet<Long> earliest = new TreeSet<>();
  private long last = Long.MIN_VALUE;
  private long tooLate = Long.MAX_VALUE;
  private long previous = Long.MAX_VALUE;
  private long step;

  public void add(long time) {
    // The last of all is meant for the end, and fires no sooner in production.
    if (time == Long.MAX_VALUE || time == previous) {
      return;
    }
    // No step is shorter than 1, so most records are spared the divisions.
    long rest = previous == Long.MAX_VALUE || step == 1 ? 0 : Math.abs(time - previous);
    while (rest != 0) {
      long divisor = rest;
      rest = step % divisor;
      step = divisor;
    }
    previous = time;
    last = Math.max(last, time);
    if (time < tooLate) {
      keep(time);
    }
  }

  private void keep(long time) {
    if (earliest.add(time) && earliest.size() > KEPT) {
      earliest.pollLast();
      tooLate = earliest.last();
    }
  }

  /** The earliest, or {@code Long.MAX_VALUE}. */
  public long first() {
    return earliest.isEmpty() ? Long.MAX_VALUE : earliest.first();
  }

  /** The latest, or {@code Long.MIN_VALUE}. */
  public long last() {
    return last;
  }

  /** The longest step that they may have been rounded to, or 0 if there are fewer than two. */
  public long stepMillis() {
    return step;
  }

  /** Whether both the first and the last are so much later than those of many others. */
  public boolean trails(TimerTimes others, long millis) {
    return others.earliest.size() >= MANY
        && !earliest.isEmpty()
        && first() - others.first() > millis
        && last - others.last > millis;
  }

  /** Whether their step is one that they have from the others, as those of windows do. */
  public boolean keepStepWith(TimerTimes others) {
    return others.step > PATIENCE_MILLIS && step % others.step == 0;
  }

  /**
   * If these are the others plus one delay, rounded up to their step: the least that it can be.
   * Otherwise 0.
   */
  public long roundedDelayAfter(TimerTimes others) {
    long millis = first() - others.first();
    boolean alike =
        trails(others, step)
            && Math.abs(last - others.last - millis) < step
            && others.earliest.stream()
                .limit(MANY)
                .map(
                    time ->
                        earliest.subSet(time + millis - step, false, time + millis + step, false))
                .noneMatch(Set::isEmpty);
    return alike ? Math.min(millis, last - others.last) - step : 0;
  }

  /**
   * By how long these are later than a model's, if that is the same for all to the millisecond. It
   * is not for a job that rounds its timers up to save some.
   */
  public OptionalLong steadyDelayAfter(TimerTimes model) {
    long millis = first() - model.first();
    boolean steady =
        model.earliest.size() >= MANY
            && millis > PATIENCE_MILLIS
            && last - model.last == millis
            && model.earliest.stream()
                .limit(MANY)
                .allMatch(time -> earliest.contains(time + millis));
    return steady ? OptionalLong.of(millis) : OptionalLong.empty();
  }
}
