package dev.tidemark.sim.search;

import dev.tidemark.sim.random.Draws;

/** What the rescale with a given salt does. */
public enum Rescale {
  /** Every stage gains or loses as many tasks. */
  WHOLE_JOB,
  /** The same, and the sources get more readers than they have partitions. */
  PAST_PARTITIONS,
  /** The job's autoscaler changes single stages. If it has none, the whole job is rescaled. */
  AUTOSCALER;

  private static final double PAST_PARTITIONS_SHARE = 0.2;
  private static final double AUTOSCALER_SHARE = 0.6;

  public static Rescale of(long salt) {
    Draws draws = new Draws(salt, "rescale");
    if (draws.chance(PAST_PARTITIONS_SHARE)) {
      return PAST_PARTITIONS;
    }
    return draws.chance(AUTOSCALER_SHARE) ? AUTOSCALER : WHOLE_JOB;
  }
}
