package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Words;
import dev.tidemark.taps.JobTimers;
import dev.tidemark.taps.OperatorTime;
import dev.tidemark.taps.TimerTimes;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Which of the job's timers may be to blame for a row's wait. Each answer names an operator. */
final class Timers {
  private final long spanMillis;

  /** Under a query, nothing else would find a window that is far longer than the query's. */
  private final boolean blamesSilentWindows;

  JobTimers job = JobTimers.NONE;
  private long holdMillis;
  private long lastRowTime = Long.MIN_VALUE;

  Timers(long spanMillis, boolean blamesSilentWindows) {
    this.spanMillis = spanMillis;
    this.blamesSilentWindows = blamesSilentWindows;
  }

  void checkpointCompleted() {
    holdMillis = job.longestHoldMillis();
  }

  /** How long a row may have waited for processing-time timers. */
  long holdMillis() {
    return holdMillis;
  }

  /** The contract has a row of this time, so a timer up to it is no surprise. */
  void explainedUpTo(long time) {
    lastRowTime = time == Long.MAX_VALUE ? lastRowTime : Math.max(lastRowTime, time);
  }

  /** The last timer of the job's own code that has emitted anything. */
  OptionalLong lastOwn() {
    return job.eventTimes().stream()
        .filter(operator -> !operator.builtIn())
        .mapToLong(operator -> operator.emitting().last())
        .filter(time -> time != Long.MIN_VALUE)
        .max();
  }

  /** One that has emitted later than any row of the contract is. */
  Optional<String> unexplained() {
    return first(
        job.eventTimes().stream()
            .filter(operator -> operator.emitting().last() > lastRowTime + Patience.LEAST_MILLIS));
  }

  /** One whose timers are all equally far behind some rows, and further than this. */
  Optional<String> steadilyAfter(TimerTimes rows, long millis) {
    return first(
        job.eventTimes().stream()
            .filter(operator -> operator.emitting().steadyDelayAfter(rows).orElse(0) > millis));
  }

  /** One of the job's own that rounds up after one delay for all rows, which passes a test. */
  Optional<String> roundedAfter(TimerTimes rows, LongPredicate delayMillis) {
    return first(
        job.eventTimes().stream()
            .filter(operator -> !operator.builtIn())
            .filter(operator -> delayMillis.test(operator.emitting().roundedDelayAfter(rows))));
  }

  /**
   * One of the job's own whose timers begin and end so far behind some rows, and not by rounding.
   */
  Optional<String> unroundedAfter(TimerTimes rows, long millis) {
    return first(
        job.eventTimes().stream()
            .filter(
                operator ->
                    !operator.builtIn()
                        && operator.emitting().trails(rows, millis)
                        && !mayBeRounded(operator.emitting(), rows)));
  }

  private static boolean mayBeRounded(TimerTimes timers, TimerTimes rows) {
    long step = timers.stepMillis();
    return step > Patience.LEAST_MILLIS
        && (timers.keepStepWith(rows) || !timers.trails(rows, step + Patience.LEAST_MILLIS));
  }

  /** One of the job's own that waits for longer, and still held rows when the input ended. */
  Optional<String> longerThan(long millis) {
    return first(
        job.waitingLongerThan(millis).filter(each -> !each.builtIn() && each.emittedAtTheEnd()));
  }

  /**
   * Advice about one that waits for longer than a trial is. A built-in window that fires has such
   * timers only for its allowed lateness.
   */
  Optional<String> beyondTheTrial() {
    return job.waitingLongerThan(spanMillis)
        .filter(operator -> !operator.builtIn() || (blamesSilentWindows && operator.wasSilent()))
        .findFirst()
        .map(Words::longTimer);
  }

  private static Optional<String> first(Stream<OperatorTime> operators) {
    return operators.map(OperatorTime::operator).findFirst();
  }
}
