package dev.tidemark.taps;

import java.util.List;
import java.util.stream.Stream;

/** What an engine has seen of the job's timers so far. */
public interface JobTimers {
  JobTimers NONE = new JobTimers() {};

  /** The same answers, with no reference to the job. */
  default JobTimers frozen() {
    record Frozen(
        boolean isEndless,
        List<OperatorTime> eventTimes,
        boolean mayUseEventTime,
        long longestHoldMillis,
        long stoppedAfter)
        implements JobTimers {}
    return new Frozen(
        isEndless(), eventTimes(), mayUseEventTime(), longestHoldMillis(), stoppedAfter());
  }

  /** Whether the job has a source that never ends in production. */
  default boolean isEndless() {
    return false;
  }

  /** Of each operator that can have event-time timers. */
  default List<OperatorTime> eventTimes() {
    return List.of();
  }

  /** Whether an event-time timer has fired, in time or as the input ended. */
  default boolean anyEventTimer() {
    return eventTimes().stream().anyMatch(each -> each.firedInTime() || each.wasSilent());
  }

  /** False only if no row can depend on a watermark, so that no event is late for the job. */
  default boolean mayUseEventTime() {
    return true;
  }

  /** The operators that have set an event-time timer so far ahead of their watermark. */
  default Stream<OperatorTime> waitingLongerThan(long millis) {
    return eventTimes().stream().filter(operator -> operator.longestWaitMillis() > millis);
  }

  /** How long a row may wait for the processing-time timers that have emitted some, in all. */
  default long longestHoldMillis() {
    return 0;
  }

  /**
   * The event time after which a timer has set no later one, or {@code Long.MAX_VALUE}. Under the
   * final watermark a periodic timer would otherwise fire for ever.
   */
  default long stoppedAfter() {
    return Long.MAX_VALUE;
  }
}
