package dev.tidemark.cli.local;

import dev.tidemark.worker.supervision.Lifespan;

/**
 * The runners of a local run. They start cold and end with it, so for a short run the cost of
 * starting and compiling outweighs that of the trials.
 */
public record RunnerPlan(int runners, Lifespan lifespan) {
  /** About as much work as it costs to start a runner. */
  private static final long EVENTS_WORTH_A_RUNNER = 200_000;

  /** Where a start delays no other runner, it pays as soon as it saves a second or so. */
  private static final long EVENTS_WORTH_SPARE_CORES = 20_000;

  /** Its compiler, and the threads that load its classes, have cores of their own. */
  private static final int CORES_OF_A_COLD_RUNNER = 2;

  private static final long EVENTS_WORTH_OPTIMISING = 1_000_000;
  private static final int TRIALS_WORTH_OPTIMISING_ALL = 250;
  private static final int GUESSED_RUNNERS = 16;
  private static final int COMMAND_CORES = 2;

  /** As many runners as the work is worth, one of them to spare for rechecks. */
  public static RunnerPlan upTo(int mostRunners, int trials, long eventsPerTrial) {
    double events = (double) trials * eventsPerTrial;
    int spare = mostRunners / CORES_OF_A_COLD_RUNNER - 1;
    double onSpareCores = Math.min(events / EVENTS_WORTH_SPARE_CORES, spare);
    double worthwhile = Math.min(trials, Math.max(events / EVENTS_WORTH_A_RUNNER, onSpareCores));
    return exactly((int) Math.min(mostRunners, Math.ceil(worthwhile) + 1), trials, eventsPerTrial);
  }

  public static RunnerPlan exactly(int runners, int trials, long eventsPerTrial) {
    double trialsEach = Math.ceil((double) trials / runners);
    Lifespan lifespan;
    if (trialsEach * eventsPerTrial <= EVENTS_WORTH_OPTIMISING) {
      lifespan = Lifespan.BRIEF;
    } else {
      lifespan = trialsEach < TRIALS_WORTH_OPTIMISING_ALL ? Lifespan.ONE_RUN : Lifespan.SOAK;
    }
    return new RunnerPlan(runners, lifespan);
  }

  /**
   * A guess from before the spec is read: that the run is short. It takes only cores that the
   * command itself leaves idle, so a wrong guess costs nothing.
   */
  static RunnerPlan guess(int mostRunners, int cores) {
    int spare = Math.min(cores - COMMAND_CORES, cores / CORES_OF_A_COLD_RUNNER);
    return new RunnerPlan(
        Math.max(0, Math.min(mostRunners, Math.min(GUESSED_RUNNERS, spare))), Lifespan.BRIEF);
  }
}
