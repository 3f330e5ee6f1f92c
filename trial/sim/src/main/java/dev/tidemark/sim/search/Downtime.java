package dev.tidemark.sim.search;

import dev.tidemark.sim.random.Draws;

/**
 * For how long the fault with a given salt keeps the job down.
 *
 * <p>Most outages are short, since a long one uses up input that other faults need. Long ones are
 * aimed where they do harm: between a checkpoint and its commit.
 */
public final class Downtime {
  private static final double LONG_SHARE = 0.1;
  private static final double LONG_SHARE_BEFORE_COMMIT = 0.4;
  private static final double LONGEST_SHARE = 0.6;

  private Downtime() {}

  /** Returns 0 if the job comes back as soon as it can. */
  public static long millis(long salt, boolean beforeCommit, long longestMillis) {
    Draws draws = new Draws(salt, "outage");
    if (!draws.chance(beforeCommit ? LONG_SHARE_BEFORE_COMMIT : LONG_SHARE)) {
      return 0;
    }
    return draws.chance(LONGEST_SHARE) ? longestMillis : draws.between(0, longestMillis);
  }

  static boolean isAlwaysLongest(long salt) {
    return millis(salt, false, Integer.MAX_VALUE) == Integer.MAX_VALUE;
  }
}
