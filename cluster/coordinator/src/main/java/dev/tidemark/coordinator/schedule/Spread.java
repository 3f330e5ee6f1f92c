package dev.tidemark.coordinator.schedule;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How a run's warm trials spread around the times that were expected of them. A run ends with the
 * slowest of its last trials, and one that has taken long is likely to be among the slow seeds.
 */
final class Spread {
  /** A trial under way. */
  record Running(double ageMillis, double expectedMillis) {}

  private static final int STEPS_PER_DOUBLING = 8;
  private static final int STEPS = 12 * STEPS_PER_DOUBLING;
  private static final double LEAST_RATIO = 1.0 / 16;
  private static final int HALVINGS = 12;

  /** How many trials took at least the ratio of each step. */
  private final long[] atLeast = new long[STEPS];

  private double longestMillis;

  void add(double wallMillis, double expectedMillis) {
    longestMillis = Math.max(longestMillis, wallMillis);
    for (int step = stepOf(wallMillis, expectedMillis); step >= 0; step--) {
      atLeast[step]++;
    }
  }

  /**
   * The time within which all have ended, as likely as not. One that is slower than any so far is
   * given half as long again as it is overdue.
   */
  double untilLastMillis(List<Running> trials) {
    Map<Running, Long> counts =
        trials.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    double tooShort = 0;
    double enough = longestMillis;
    for (int i = 0; i < HALVINGS; i++) {
      double millis = (tooShort + enough) / 2;
      if (counts.entrySet().stream()
              .mapToDouble(
                  each ->
                      each.getValue().doubleValue() * Math.log(endsWithin(each.getKey(), millis)))
              .sum()
          < Math.log(0.5)) {
        tooShort = millis;
      } else {
        enough = millis;
      }
    }
    return counts.keySet().stream()
        .filter(trial -> atLeast[stepOf(trial.ageMillis, trial.expectedMillis)] == 0)
        .mapToDouble(trial -> (trial.ageMillis - trial.expectedMillis) / 2)
        .reduce(tooShort, Math::max);
  }

  private double endsWithin(Running trial, double millis) {
    long alike = atLeast[stepOf(trial.ageMillis, trial.expectedMillis)];
    long longer = atLeast[stepOf(trial.ageMillis + millis, trial.expectedMillis)];
    return alike == 0 ? 1 : 1 - (double) longer / alike;
  }

  private static int stepOf(double millis, double expectedMillis) {
    double ratio = Math.max(LEAST_RATIO, millis / Math.max(1, expectedMillis));
    return (int)
        Math.min(STEPS - 1, STEPS_PER_DOUBLING * Math.log(ratio / LEAST_RATIO) / Math.log(2));
  }
}
