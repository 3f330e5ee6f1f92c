package dev.tidemark.cli.run;

import dev.tidemark.cli.support.Bounds;
import dev.tidemark.protocol.message.Limits;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * How often and how hard a known problem strikes. A second bug with the same kind of finding shows
 * as a rise in one of the two.
 *
 * @param struck how many of the trials have it
 * @param most the largest number of its disagreements in one trial
 */
record Extent(int trials, int struck, long most) {
  /** How seldom an unchanged problem may seem to have grown, in each of the two ways. */
  private static final double BY_CHANCE = 1e-4;

  /** A harmless change of timing moves a rate a little, which a long run would notice. */
  private static final double LEAST_RISE = 1.25;

  /** Most counts are 1, but an unchanged problem's can reach 10. */
  private static final double SURE_RISE = 20;

  /** So few seeds may have been picked by hand. */
  private static final int FEWEST_TRIALS = 3;

  /**
   * One problem in one run.
   *
   * @param name of the problem and the trials' size
   * @param counts the number of disagreements in each trial that has any
   */
  record Sample(String name, int trials, List<Long> counts) {
    Extent extent() {
      return new Extent(trials, counts.size(), counts.stream().reduce(0L, Math::max));
    }
  }

  Extent {
    Bounds.require("'trials'", trials, 1, Limits.TRIALS_PER_RUN);
    Bounds.require("'struck'", struck, 1, trials);
  }

  /** How the sample has outgrown this, if it has. */
  Optional<String> growthIn(Sample now) {
    int hit = now.counts.size();
    if (rose(struck, trials, hit, now.trials)) {
      return Optional.of(
          "%d of %d trials have it, and %d of %d had".formatted(hit, now.trials, struck, trials));
    }
    int harder = (int) now.counts.stream().filter(count -> count > LEAST_RISE * most).count();
    return rose(0, struck, harder, hit) || isFarHarder(now)
        ? Optional.of(
            "a trial has it up to %d times, and had it up to %d".formatted(now.extent().most, most))
        : Optional.empty();
  }

  /** Among few trials no count of worse ones is beyond chance, but their mean size can be. */
  private boolean isFarHarder(Sample now) {
    return now.counts.stream().mapToLong(count -> count).average().orElse(0) > SURE_RISE * most;
  }

  private static boolean rose(int was, int ofThen, int is, int ofNow) {
    return is >= FEWEST_TRIALS
        && (double) is / ofNow > LEAST_RISE * was / ofThen
        && chanceOfSoMany(was, ofThen, is, ofNow) < BY_CHANCE;
  }

  /** Fisher's exact test: that so many of all hits fall among the later trials, or more. */
  private static double chanceOfSoMany(int was, int ofThen, int is, int ofNow) {
    double term =
        Math.exp(
            logChoose(ofThen, was) + logChoose(ofNow, is) - logChoose(ofThen + ofNow, was + is));
    double sum = 0;
    for (int moved = 0; term > 0; moved++) {
      sum += term;
      term *=
          (double) (was - moved)
              * (ofNow - is - moved)
              / (is + moved + 1)
              / (ofThen - was + moved + 1);
    }
    return sum;
  }

  private static double logChoose(int all, int some) {
    return IntStream.range(0, some).mapToDouble(i -> Math.log((double) (all - i) / (i + 1))).sum();
  }
}
