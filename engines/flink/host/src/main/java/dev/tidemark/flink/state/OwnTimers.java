package dev.tidemark.flink.state;

import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.spec.TimerLengths;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event-time timers of one of the job's own operators or triggers. One that fires only as the
 * input ends leaves a state that no record meets, so it is as untested as a time to live that never
 * ran out.
 *
 * <p>An operator's timer of a minute says nothing of its timer of a day, so they are told apart by
 * the {@link TimerLine}s that set them, and within a line by their lengths.
 */
final class OwnTimers {
  /** Flink's timer service, and enough to tell the callers of a shared method apart. */
  private static final int MOST_FRAMES = 4;

  private static final String HOST = "dev.tidemark.flink.";

  /** It fetches just enough frames at once: the host's own, Flink's, and those of the job. */
  private static final StackWalker WALKER = StackWalker.getInstance(Set.of(), 12);

  private record Timer(int keyHash, long time) {}

  private final Map<String, TimerLine> lines = new TreeMap<>();

  /** The timers that no other has vouched for, with their length at each line that set them. */
  private final Map<Timer, Map<TimerLine, Long>> pending = new HashMap<>();

  private final Set<TimerLine> untested = new HashSet<>();

  private final StackWalks walks = new StackWalks();

  /** Lengths count from here, so that an event which is stamped far ahead makes none long. */
  private long latestTime = Long.MIN_VALUE;

  private long shortestSetMillis = Long.MAX_VALUE;

  /** The operator has a record, a watermark or a timer of this time. */
  void timeReaches(long time) {
    latestTime = time == Long.MAX_VALUE ? latestTime : Math.max(latestTime, time);
  }

  /**
   * @param firing who set the timer that is firing, or null if none is
   */
  void oneIsSet(@Nullable Object key, long time, @Nullable Set<TimerLine> firing, boolean inTime) {
    long lengthMillis = TimerLengths.length(time, latestTime);
    shortestSetMillis = Math.min(shortestSetMillis, lengthMillis);
    boolean traced = walks.isWorthOne(lengthMillis, !untested.isEmpty());
    // The last of all is meant for the end, and fires no sooner in production.
    String place = traced && time != Long.MAX_VALUE ? place() : "";
    if (place.isEmpty()) {
      return;
    }
    TimerLine line = lines.computeIfAbsent(place, TimerLine::new);
    if (firing != null) {
      line.oneIsSetByATimer(firing.contains(line), inTime);
    }
    // Under the final watermark, a series whose steps grow would outdo any that a trial can test.
    boolean seriesAtTheEnd = firing != null && !inTime && line.lengths.firedInTime();
    if (!line.lengths.outlasts(lengthMillis) && !seriesAtTheEnd) {
      line.oneIsSet(lengthMillis);
      pending
          .computeIfAbsent(timer(key, time), first -> new HashMap<>(2))
          .merge(line, lengthMillis, Math::max);
      review(line);
    }
  }

  private void review(TimerLine line) {
    if (line.vouchesForAllSet()) {
      untested.remove(line);
    } else if (untested.add(line)) {
      walks.makeRoom();
    }
  }

  void oneIsDeleted(@Nullable Object key, long time) {
    takePending(key, time);
  }

  private @Nullable Map<TimerLine, Long> takePending(@Nullable Object key, long time) {
    Map<TimerLine, Long> own = pending.isEmpty() ? null : pending.remove(timer(key, time));
    if (own != null) {
      own.values().forEach(walks::oneIsGone);
    }
    return own;
  }

  /** Returns those of its lines that had yet to see so long a one fire. */
  Set<TimerLine> oneFires(@Nullable Object key, long time, boolean inTime) {
    timeReaches(time);
    Map<TimerLine, Long> own = takePending(key, time);
    if (own == null) {
      return Set.of();
    }
    own.forEach(
        (line, lengthMillis) -> {
          if (inTime) {
            line.lengths.oneFiresInTime(lengthMillis);
            review(line);
          } else {
            line.oneFiresAtTheEnd(time, lengthMillis);
          }
        });
    return own.keySet();
  }

  long shortestSetMillis() {
    return shortestSetMillis;
  }

  /** Or 0 if it has set none. */
  long longestSetMillis() {
    return lines.values().stream().mapToLong(TimerLine::longestSetMillis).max().orElse(0);
  }

  /** The lines with timers that fired only as the input ended, and for which nothing vouches. */
  Stream<TimerLine> leftUntested(TimerTrust trust) {
    return lines.values().stream()
        .filter(line -> line.lengths.leftSomeUntested() && !trust.covers(line.lengthMillis()));
  }

  private static Timer timer(@Nullable Object key, long time) {
    return new Timer(Objects.hashCode(key), time);
  }

  /** The calls in the job's own code that lead here, or nothing if Flink's code sets the timer. */
  private static String place() {
    return WALKER.walk(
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

  void report(TimerTrust trust, String inWords, Hazards hazards) {
    lines.forEach(
        (place, line) ->
            line.report(
                trust, "The %s sets event-time timers at %s.".formatted(inWords, place), hazards));
  }
}
