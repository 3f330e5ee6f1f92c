package dev.tidemark.flink.task;

import dev.tidemark.spec.Spec;
import java.util.LongSummaryStatistics;

/**
 * How late a watermark tick may be that follows no new record.
 *
 * @param thinned whether such ticks are late at all
 * @param idlenessMillis the longest timeout of any input
 */
public record Ticks(boolean thinned, long leastMillis, long mostMillis, long idlenessMillis) {
  private static final long USUAL_MILLIS = 10_000;

  /** Flink needs three quiet ticks, beside the timeout, to call a partition idle. */
  private static final int PER_IDLENESS = 16;

  private static final int LEAST_PER_SPAN = 1_000;

  /** In a longer span, no trial can afford every tick. */
  private static final long LONGEST_EXACT_SPAN_MILLIS = 6 * 3_600_000;

  public static Ticks of(Spec spec, boolean shortcuts) {
    LongSummaryStatistics timeouts =
        spec.contract().inputs().values().stream()
            .mapToLong(input -> input.watermarks().idlenessMillis())
            .filter(millis -> millis >= PER_IDLENESS)
            .summaryStatistics();
    long spanMillis = spec.workload().spanMillis();
    long leastMillis = Math.min(USUAL_MILLIS, timeouts.getMin() / PER_IDLENESS);
    boolean longSpan = spanMillis > LONGEST_EXACT_SPAN_MILLIS;
    // A scene tests values, and would have hundreds of ticks for each of its few events.
    boolean isScene = spec.workload().scene() != null;
    return new Ticks(
        shortcuts || longSpan || isScene,
        leastMillis,
        longSpan ? spanMillis / LEAST_PER_SPAN : leastMillis,
        Math.max(0, timeouts.getMax()));
  }

  /** The longer a task has had nothing to do, the less a tick can have to say. */
  long lateMillis(long silentMillis) {
    long millis = silentMillis > 2 * idlenessMillis ? silentMillis : silentMillis / PER_IDLENESS;
    return Math.max(leastMillis, Math.min(mostMillis, millis));
  }
}
