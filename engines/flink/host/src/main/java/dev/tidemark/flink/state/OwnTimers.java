package dev.tidemark.flink.state;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.Assumption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The event-time timers of one of the job's own operators or triggers. One that fires only as the
 * input ends leaves a state that no record meets, so it is as untested as a time to live that never
 * ran out.
 *
 * <p>An operator's timer of a minute says nothing of its timer of a day, so they are told apart by
 * the lines of code that set them.
 */
final class OwnTimers {
  /** Walking the stack is dear. After so many, it is seldom done while no setter is untested. */
  private static final int ALWAYS_TRACED = 256;

  private static final int THEN_ONE_IN = 251;

  /** Flink's timer service, and enough to tell the callers of a shared method apart. */
  private static final int MOST_FRAMES = 4;

  private static final String HOST = "dev.tidemark.flink.";

  /** One place in the job's code that sets timers. */
  static final class Setter {
    private boolean firedInTime;
    private boolean firedAtTheEnd;
    private boolean setByATimerInTime;
    private boolean periodic;

    /** The first timer of a series may be set elsewhere, and does what the others do. */
    private boolean tested() {
      return firedInTime || (periodic && setByATimerInTime);
    }
  }

  private record Timer(int keyHash, long time) {}

  private final Map<String, Setter> setters = new TreeMap<>();
  private final Map<Timer, Set<Setter>> pending = new HashMap<>();
  private long count;
  private int notFiredInTime;

  /**
   * @param firing who set the timer that is firing, or null if none is
   */
  void oneIsSet(@Nullable Object key, long time, @Nullable Set<Setter> firing, boolean inTime) {
    boolean traced = ++count <= ALWAYS_TRACED || notFiredInTime > 0 || count % THEN_ONE_IN == 0;
    // The last of all is meant for the end, and fires no sooner in production.
    String place = traced && time != Long.MAX_VALUE ? place() : "";
    if (place.isEmpty()) {
      return;
    }
    Setter setter = setters.get(place);
    if (setter == null) {
      setter = new Setter();
      setters.put(place, setter);
      notFiredInTime++;
    }
    setter.setByATimerInTime |= firing != null && inTime;
    setter.periodic |= firing != null && firing.contains(setter);
    if (!setter.firedInTime) {
      pending.computeIfAbsent(timer(key, time), first -> new HashSet<>()).add(setter);
    }
  }

  void oneIsDeleted(@Nullable Object key, long time) {
    if (notFiredInTime > 0) {
      pending.remove(timer(key, time));
    }
  }

  /** Returns those of its setters that were still untested. */
  Set<Setter> oneFires(@Nullable Object key, long time, boolean inTime) {
    Set<Setter> own = notFiredInTime > 0 ? pending.remove(timer(key, time)) : null;
    if (own == null) {
      return Set.of();
    }
    for (Setter setter : own) {
      notFiredInTime -= inTime && !setter.firedInTime ? 1 : 0;
      setter.firedInTime |= inTime;
      setter.firedAtTheEnd |= !inTime;
    }
    return own;
  }

  private static Timer timer(@Nullable Object key, long time) {
    return new Timer(Objects.hashCode(key), time);
  }

  /** The calls in the job's own code that lead here, or nothing if Flink's code sets the timer. */
  private static String place() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .dropWhile(frame -> frame.getClassName().startsWith(HOST))
                    .limit(MOST_FRAMES)
                    .dropWhile(OwnTimers::isHosts)
                    .takeWhile(frame -> !isHosts(frame))
                    .map(OwnTimers::inWords)
                    .collect(Collectors.joining(" < ")));
  }

  private static boolean isHosts(StackWalker.StackFrame frame) {
    String type = frame.getClassName();
    return type.startsWith("org.apache.flink.") || type.startsWith(HOST);
  }

  private static String inWords(StackWalker.StackFrame frame) {
    String type = frame.getClassName();
    int line = frame.getLineNumber();
    return type.substring(type.lastIndexOf('.') + 1)
        + "."
        + frame.getMethodName()
        + (line > 0 ? ":" + line : "@" + frame.getByteCodeIndex());
  }

  void report(String operator, String inWords, Hazards hazards) {
    setters.forEach(
        (place, setter) -> {
          String detail =
              "The %s sets event-time timers at %s. A run passes only if one of those fires in some trial, with records still to come. Raise workload.span, or workload.keys if they wait for a quiet key. A time of day may be crossed only by chance, so for that raise the span or run more trials."
                  .formatted(inWords, place);
          if (setter.tested()) {
            hazards.met(Assumption.HARMLESS_EXPIRY, operator, detail);
          } else if (setter.firedAtTheEnd) {
            hazards.missed(Assumption.HARMLESS_EXPIRY, operator, detail);
          }
        });
  }
}
