package dev.tidemark.coordinator.schedule;

import java.util.List;
import java.util.Optional;

/**
 * What a new runner costs a slot.
 *
 * @param loadingMillis for starting the JVM and loading the job, which no result's time includes
 * @param warmingMillis how much longer its first trial takes than a warm one
 */
record StartCost(double loadingMillis, double warmingMillis) {
  /** About what a small Flink job's runner costs. */
  static final StartCost UNMEASURED = new StartCost(10_000, 0);

  /** A runner of a team's full-size job costs about so much, or up to twice that. */
  private static final double LEAST_FOR_LONG_TRIALS_MILLIS = 30_000;

  /**
   * For trials of that length. Long ones differ from each other by more than a start, and their
   * compiling goes on after the first, so what is measured among them is often far too little.
   */
  double millisBeside(double trialMillis) {
    return Math.max(millis(), Math.min(LEAST_FOR_LONG_TRIALS_MILLIS, trialMillis / 2));
  }

  double millis() {
    return loadingMillis + warmingMillis;
  }

  static Optional<StartCost> meanOf(List<StartCost> all) {
    return all.stream()
        .reduce(
            (a, b) ->
                new StartCost(a.loadingMillis + b.loadingMillis, a.warmingMillis + b.warmingMillis))
        .map(sum -> new StartCost(sum.loadingMillis / all.size(), sum.warmingMillis / all.size()));
  }
}
