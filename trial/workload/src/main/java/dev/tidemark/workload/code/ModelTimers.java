package dev.tidemark.workload.code;

import dev.tidemark.spec.TimerLengths;
import dev.tidemark.spec.text.Quantities;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What one instance of the user's model does with event time. Its timer is tested once an event
 * meets a watermark that has passed it. A job that lacks the timer has none of its own to show
 * that, so the model's must be outlasted too.
 */
public final class ModelTimers {
  private static final String CURES =
      "Run more trials, or raise workload.span, or workload.keys if they wait for a quiet key.";

  private final TimerLengths lengths = new TimerLengths();

  /** By time and key, the lengths of the timers that are longer than any that was tested. */
  private final NavigableMap<Long, Map<Long, Long>> pending = new TreeMap<>();

  private long latestEventTime = Long.MIN_VALUE;
  private boolean usesEventTime;

  public void eventArrives(long time, long watermark) {
    latestEventTime = Math.max(latestEventTime, time);
    while (watermark != Long.MAX_VALUE && !pending.isEmpty() && pending.firstKey() <= watermark) {
      pending.pollFirstEntry().getValue().values().forEach(lengths::oneFiresInTime);
    }
  }

  public void watermarkIsRead() {
    usesEventTime = true;
  }

  /**
   * @param nowTime the later of the time and the watermark of the event or timer in hand
   */
  public void oneIsSet(long key, long time, long nowTime) {
    usesEventTime = true;
    long lengthMillis = TimerLengths.length(time, nowTime);
    // The last of all is meant for the end, and fires no sooner in production.
    if (time != Long.MAX_VALUE && !lengths.outlasts(lengthMillis)) {
      pending.computeIfAbsent(time, first -> new HashMap<>()).putIfAbsent(key, lengthMillis);
    }
  }

  public void oneIsDeleted(long key, long time) {
    if (!pending.isEmpty()) {
      pending.computeIfPresent(
          time, (same, byKey) -> byKey.remove(key) != null && byKey.isEmpty() ? null : byKey);
    }
  }

  /** Whether the model has set a timer or asked for a watermark. */
  public boolean usesEventTime() {
    return usesEventTime;
  }

  /** Once the input has ended. The timers that others set only after that do not count. */
  public List<Reach> reaches(String owner) {
    pending.forEach(
        (time, byKey) ->
            byKey.values().stream()
                .filter(lengthMillis -> time - lengthMillis <= latestEventTime)
                .forEach(lengths::oneFiresAtTheEnd));
    long outlastMillis = lengths.leftSomeUntested() ? lengths.longestLeftMillis() : 0;
    List<Reach> reaches = new ArrayList<>();
    if (lengths.firedInTime() || outlastMillis > 0) {
      reaches.add(new Reach(owner, need(""), lengths.firedInTime(), outlastMillis));
    }
    lengths.forEachMarkMet(mark -> reaches.add(new Reach(owner, needOf(mark), true, 0)));
    if (lengths.owedMarkMillis() != TimerLengths.NONE) {
      reaches.add(new Reach(owner, needOf(lengths.owedMarkMillis()), false, outlastMillis));
    }
    return reaches;
  }

  private static String needOf(long markMillis) {
    return need(" %s or more ahead".formatted(Quantities.spellDuration(markMillis)));
  }

  private static String need(String howFar) {
    return "The model sets timers%s. A run passes only if one of those fires in some trial, with records still to come. %s"
        .formatted(howFar, CURES);
  }
}
