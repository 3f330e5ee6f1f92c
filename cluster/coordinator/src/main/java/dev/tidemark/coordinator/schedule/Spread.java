package dev.tidemark.coordinator.schedule;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * How long all of a run's warm trials have taken. A run ends with the slowest of its last trials,
 * and one that has taken long is likely to be among the slow seeds.
 */
final class Spread {
  /**
   * A trial under way.
   *
   * @param costly whether its seed takes no shortcuts
   */
  record Running(double ageMillis, boolean costly) {}

  private static final int STEPS_PER_DOUBLING = 8;
  private static final int STEPS = 24 * STEPS_PER_DOUBLING;
  private static final int HALVINGS = 12;

  /** How many trials took at least the time of each step. */
  private final int[] cheapAtLeast = new int[STEPS];

  private final int[] costlyAtLeast = new int[STEPS];
  private long longestMillis;

  void add(long wallMillis, boolean costly) {
    longestMillis = Math.max(longestMillis, wallMillis);
    for (int step = stepOf((double) wallMillis); step >= 0; step--) {
      (costly ? costlyAtLeast : cheapAtLeast)[step]++;
    }
  }

  /**
   * The time within which all have ended, as likely as not. One that is slower than any of its kind
   * so far is given a third as long again.
   */
  double untilLastMillis(List<Running> trials) {
    Map<Running, Long> counts =
        trials.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    double tooShort = 0;
    double enough = (double) longestMillis;
    for (int i = 0; i < HALVINGS; i++) {
      double millis = (tooShort + enough) / 2;
      if (allEndWithin(counts, millis) < 0.5) {
        tooShort = millis;
      } else {
        enough = millis;
      }
    }
    return counts.keySet().stream()
        .filter(trial -> lasted(trial, 0) == 0)
        .mapToDouble(trial -> trial.ageMillis / 3)
        .reduce(tooShort, Math::max);
  }

  private double allEndWithin(Map<Running, Long> counts, double millis) {
    double chance = 1;
    for (Map.Entry<Running, Long> each : counts.entrySet()) {
      double goesOn =
          (double) lasted(each.getKey(), millis) / Math.max(1, lasted(each.getKey(), 0));
      chance *= Math.pow(1 - goesOn, each.getValue().doubleValue());
    }
    return chance;
  }

  /** How many trials of its kind took as long as this one has, and so much more. */
  private int lasted(Running trial, double moreMillis) {
    return (trial.costly ? costlyAtLeast : cheapAtLeast)[stepOf(trial.ageMillis + moreMillis)];
  }

  private static int stepOf(double millis) {
    double doublings = Math.log(Math.max(1, millis)) / Math.log(2);
    return (int) Math.min(STEPS - 1, STEPS_PER_DOUBLING * doublings);
  }
}
