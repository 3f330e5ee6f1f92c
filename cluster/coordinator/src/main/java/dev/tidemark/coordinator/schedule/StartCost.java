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
