package dev.tidemark.flink.state;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The event-time timers that one of the job's own operators sets further ahead than a trial is
 * long. They fire after the last record, so no record meets the state that they leave.
 *
 * <p>A timer for the end of the day is long in most trials, and short in one that crosses midnight.
 * So those that emit rows count as tested if the same code has set one that fired in time.
 */
final class LongTimers {
  /** The newest are kept, since a job often deletes the others. */
  private static final int MOST_KEPT = 4_096;

  /** For how many timers of either length the stack is walked. */
  private static final int MOST_TRACED = 64;

  private final long spanMillis;
  private final Set<Long> times = new LinkedHashSet<>();
  private final Set<List<String>> longSetters = new HashSet<>();
  private final Set<List<String>> testedSetters = new HashSet<>();
  private final Map<Long, Set<List<String>>> shortSettersByTime = new HashMap<>();
  private int longOnes;
  private int shortOnes;
  private boolean fired;
  private boolean firedInTime;
  private boolean emitted;

  LongTimers(long spanMillis) {
    this.spanMillis = spanMillis;
  }

  /**
   * @param recordTime that of the record in hand, or the lowest if there is none
   */
  void oneIsSet(long recordTime, long time) {
    if (recordTime == Long.MIN_VALUE || time <= recordTime) {
      return;
    }
    if (time - recordTime > spanMillis) {
      times.add(time);
      if (times.size() > MOST_KEPT) {
        times.remove(times.iterator().next());
      }
      if (longOnes < MOST_TRACED) {
        longOnes++;
        longSetters.add(setter());
      }
    } else if (shortOnes < MOST_TRACED) {
      shortOnes++;
      shortSettersByTime.computeIfAbsent(time, first -> new HashSet<>()).add(setter());
    }
  }

  /** The calls in the job's own code that lead here. */
  private static List<String> setter() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .dropWhile(LongTimers::isHosts)
                    .takeWhile(frame -> !isHosts(frame))
                    .map(
                        frame ->
                            frame.getClassName()
                                + "."
                                + frame.getMethodName()
                                + "@"
                                + frame.getByteCodeIndex())
                    .toList());
  }

  private static boolean isHosts(StackWalker.StackFrame frame) {
    return frame.getClassName().startsWith("org.apache.flink.")
        || frame.getClassName().startsWith("dev.tidemark.flink.");
  }

  /** Returns whether the timer is one of them. */
  boolean oneFires(long time, boolean beforeTheEnd) {
    if (beforeTheEnd && !shortSettersByTime.isEmpty() && shortSettersByTime.containsKey(time)) {
      testedSetters.addAll(shortSettersByTime.remove(time));
    }
    boolean isLong = !times.isEmpty() && times.contains(time);
    fired |= isLong;
    firedInTime |= isLong && beforeTheEnd;
    return isLong;
  }

  void oneEmits() {
    emitted = true;
  }

  void report(String operator, String inWords, Hazards hazards) {
    String detail =
        "The %s sets event-time timers further ahead than a trial is long. A run passes only if one fires in some trial with records still to come."
            .formatted(inWords);
    if (firedInTime || (emitted && testedSetters.containsAll(longSetters))) {
      hazards.met(Assumption.HARMLESS_EXPIRY, operator, detail);
    } else if (fired) {
      hazards.missed(Assumption.HARMLESS_EXPIRY, operator, detail);
    }
  }
}
