package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Queries;
import java.util.HashMap;
import java.util.Map;

/**
 * What a trial of each run is taken to cost. A run that has no warm trials goes by the last ones of
 * its pipeline, or else by its cold ones, or else by its events.
 *
 * <p>A trial's <i>size</i> is its events, and as many more as its fixed cost is worth.
 */
final class TrialCosts {
  private static final long FIXED_EVENTS = 50_000;

  /** For a spec that gives no number, as one with a recording does not. */
  private static final long USUAL_EVENTS = 50_000;

  /** That makes 20 s for a standard trial, midway between the examples and a team's job. */
  private static final double UNTIMED_MILLIS_PER_EVENT = 0.01;

  /** Cold trials that take so much longer than expected show a commit that is unlike the last. */
  private static final double UNLIKE = 1.5;

  private static final int PIPELINES = 10_000;

  /** What stands behind a figure. */
  enum Basis {
    NOTHING,
    EVENTS,
    COLD_TRIALS,
    WARM_TRIALS
  }

  record Cost(double millis, long size, Basis basis) {
    static final Cost UNKNOWN = new Cost(1_000, sizeOf(0), Basis.NOTHING);

    /** Whether an end may be shown by it. */
    boolean known() {
      return basis != Basis.NOTHING;
    }

    /**
     * For a run that might pass the other. A guess is no reason to, and nor are the other's cold
     * trials. The two then count as alike but for their sizes.
     */
    double millisBeside(Cost other) {
      double alikeMillis = other.at(size).millis;
      if (!isTimed() || !other.isTimed()) {
        return alikeMillis;
      }
      return other.basis == Basis.WARM_TRIALS ? millis : Math.max(millis, alikeMillis);
    }

    boolean isTimed() {
      return basis == Basis.COLD_TRIALS || basis == Basis.WARM_TRIALS;
    }

    /** Other jobs' first trials say only roughly how much slower this one's were. */
    private Cost warmed(StartCost start) {
      return basis == Basis.COLD_TRIALS
          ? new Cost(Math.max(millis / 5, millis - start.warmingMillis()), size, basis)
          : this;
    }

    private Cost at(long otherSize) {
      return new Cost(millis * otherSize / size, otherSize, basis);
    }
  }

  private record Sized(String pipeline, long size) {}

  private final Map<Sized, Cost> bySize = new HashMap<>();
  private final Map<String, Cost> byPipeline = new HashMap<>();

  /** The mean of the pipelines that have been timed. */
  private double millisPerEvent = UNTIMED_MILLIS_PER_EVENT;

  private static long sizeOf(long events) {
    return FIXED_EVENTS + (events > 0 ? events : USUAL_EVENTS);
  }

  /**
   * A trial that fails may be executed many times, or end early, so it says nothing of the next.
   */
  void learn(RunQueue queue) {
    if (queue.pace.timedTrials() > 0
        && queue.roster.anyProven()
        && !queue.isLooping()
        && queue.run.failedSeed().isEmpty()) {
      Cost own = own(queue);
      Cost before = bySize.get(new Sized(queue.plan.pipeline(), own.size));
      if (before == null || own.basis.compareTo(before.basis) >= 0) {
        note(queue.plan.pipeline(), own);
      }
    }
  }

  private void note(String pipeline, Cost cost) {
    if (bySize.size() >= PIPELINES) {
      bySize.clear();
      byPipeline.clear();
    }
    bySize.put(new Sized(pipeline, cost.size), cost);
    Cost before = byPipeline.put(pipeline, cost);
    double replaced = before == null ? millisPerEvent : before.millis / before.size;
    millisPerEvent += (cost.millis / cost.size - replaced) / byPipeline.size();
  }

  /** For a pipeline that this leader has not timed. */
  void recall(String pipeline, Queries saved) {
    if (!byPipeline.containsKey(pipeline)) {
      saved
          .pastOf(pipeline)
          .lastTrial()
          .map(
              past ->
                  new Cost(Math.max(1, past.millis()), sizeOf(past.events()), Basis.WARM_TRIALS))
          .ifPresent(cost -> note(pipeline, cost));
    }
  }

  Cost of(RunQueue queue, StartCost start) {
    long size = sizeOf(queue.events);
    String pipeline = queue.plan.pipeline();
    Cost last = bySize.getOrDefault(new Sized(pipeline, size), byPipeline.get(pipeline));
    Cost usual = last == null ? null : last.warmed(start).at(size);
    Basis basis = queue.events > 0 ? Basis.EVENTS : Basis.NOTHING;
    Cost guess = usual != null ? usual : new Cost(millisPerEvent * size, size, basis);
    if (queue.pace.timedTrials() == 0 && !probeTellsMore(queue, guess, start)) {
      return guess;
    }
    Cost cold = own(queue);
    Cost own = cold.warmed(start);
    return usual == null
            || own.basis == Basis.WARM_TRIALS
            || cold.millis < usual.millis
            || own.millis > UNLIKE * (usual.millis + start.millis())
        ? own
        : usual;
  }

  /** A costly seed takes up to three times as long as the rest, so it only bounds their cost. */
  private static boolean probeTellsMore(RunQueue queue, Cost guess, StartCost start) {
    if (queue.probeMillis == 0 || !queue.probeWasCostly || !guess.known()) {
      return queue.probeMillis > 0;
    }
    double millis = own(queue).warmed(start).millis;
    return millis < guess.millis || millis > Pace.COSTLY_GUESS * guess.millis;
  }

  private static Cost own(RunQueue queue) {
    double millis = queue.pace.timedTrials() > 0 ? queue.pace.overallMillis() : queue.probeMillis;
    Basis basis = queue.pace.isSettled() ? Basis.WARM_TRIALS : Basis.COLD_TRIALS;
    return new Cost(Math.max(1, millis), sizeOf(queue.events), basis);
  }
}
