package dev.tidemark.cli.local;

import dev.tidemark.worker.supervision.Lifespan;

/**
 * The runners of a local run. They start cold and end with it, so for a short run the cost of
 * starting and compiling outweighs that of the trials.
 */
public record RunnerPlan(int runners, Lifespan lifespan) {
  /** About as much work as it costs to start a runner. */
  private static final long EVENTS_WORTH_A_RUNNER = 200_000;

  private static final long EVENTS_WORTH_OPTIMISING = 1_000_000;
  private static final int TRIALS_WORTH_OPTIMISING_ALL = 250;
  private static final int GUESSED_RUNNERS = 12;
  private static final int COMMAND_CORES = 2;

  /** As many runners as the work is worth, one of them to spare for rechecks. */
  public static RunnerPlan upTo(int mostRunners, int trials, long eventsPerTrial) {
    double worthwhile = Math.min(trials, (double) trials * eventsPerTrial / EVENTS_WORTH_A_RUNNER);
    return exactly((int) Math.min(mostRunners, Math.ceil(worthwhile) + 1), trials, eventsPerTrial);
  }

  public static RunnerPlan exactly(int runners, int trials, long eventsPerTrial) {
    double trialsEach = Math.ceil((double) trials / runners);
    Lifespan lifespan;
    if (trialsEach * eventsPerTrial <= EVENTS_WORTH_OPTIMISING) {
      lifespan = Lifespan.BRIEF;
    } else {
      lifespan = trialsEach < TRIALS_WORTH_OPTIMISING_ALL ? Lifespan.ONE_RUN : Lifespan.LASTING;
    }
    return new RunnerPlan(runners, lifespan);
  }

  /**
   * A guess from before the spec is read: that the run is short. It takes only cores that the
   * command itself leaves idle, so a wrong guess costs nothing.
   */
  static RunnerPlan guess(int mostRunners, int cores) {
    return new RunnerPlan(
        Math.max(0, Math.min(Math.min(mostRunners, GUESSED_RUNNERS), cores - COMMAND_CORES)),
        Lifespan.BRIEF);
  }
}
