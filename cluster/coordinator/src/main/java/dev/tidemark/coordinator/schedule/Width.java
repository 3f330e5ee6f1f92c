package dev.tidemark.coordinator.schedule;

/**
 * Whether one more worker is worth its new runners to a run. That depends on the work that each of
 * its slots would get, which is counted in starts, and on what else the worker could do. A worker
 * that serves the run stays. The figures are from journal/new-runners-in-a-burst.md.
 */
final class Width {
  /** For a worker whose own run has no more for it, and that another team could use. */
  private static final int STARTS_OF_A_FREE_WORKER = 3;

  /** One that leaves its run may have to start again for that. */
  private static final int STARTS_OF_A_BUSY_WORKER = 2 * STARTS_OF_A_FREE_WORKER;

  /** The team loses nothing if the worker goes to its next run, and stays with that. */
  private static final int STARTS_WITHIN_A_TEAM = 12;

  /** The trials that an untimed run has at once are guessed to need so long of the whole fleet. */
  private static final double GUESSED_MILLIS = 1_000;

  /** However cheap the guess is, it earns at most one slot in so many. */
  private static final int SLOTS_PER_GUESSED = 4;

  private final RunQueue queue;
  private final Fleet fleet;

  Width(RunQueue queue, Fleet fleet) {
    this.queue = queue;
    this.fleet = fleet;
  }

  /** If not, the worker joins only when no run of any team admits it. */
  boolean admits(WorkerState agent) {
    if (wouldNotGrow(agent)) {
      return true;
    }
    if (!queue.isTimed()) {
      return !hasAllThatAGuessEarns();
    }
    if (!queue.share.isContested()) {
      return repaysOneStart();
    }
    boolean isBusy = agent.serving != null && agent.serving.isHungry();
    return repays(isBusy ? STARTS_OF_A_BUSY_WORKER : STARTS_OF_A_FREE_WORKER)
        || (isExpress()
            && repaysOneStart()
            && startsMillis() < Division.SMALL_RUN_MILLIS * fleet.slots());
  }

  /** A guess can be many times too low, and a trial keeps its slot to its end. */
  boolean hasAllThatAGuessEarns() {
    double slotsPerGuessed = Math.max(SLOTS_PER_GUESSED, queue.cost.millis() / GUESSED_MILLIS);
    return !queue.isTimed()
        && queue.servingWorkers >= WorkerShare.FEWEST_WORKERS
        && queue.servingSlots * slotsPerGuessed >= fleet.slots();
  }

  /** Whether the team's later runs should have the worker first. */
  boolean leavesToItsTeam(WorkerState agent) {
    return queue.share.isContested()
        && !wouldNotGrow(agent)
        && !isExpress()
        && !repays(STARTS_WITHIN_A_TEAM);
  }

  /** Not if its warm slots will have begun every seed before a new runner has started. */
  boolean gainsFromAnIdleWorker() {
    return !queue.pace.isSettled() || repays(1);
  }

  /** How long its slots have work for. An untimed run may be the longest of all. */
  double millisPerSlot() {
    return queue.isTimed()
        ? unbegunMillis() / Math.max(1, queue.servingSlots)
        : Double.POSITIVE_INFINITY;
  }

  private boolean wouldNotGrow(WorkerState agent) {
    return queue.equals(agent.serving)
        || !queue.isHungry()
        || queue.servingWorkers < WorkerShare.FEWEST_WORKERS;
  }

  private boolean isExpress() {
    return queue.equals(queue.line.express);
  }

  /** Counts the trials under way too, for a run that is to end as soon as it can. */
  private boolean repaysOneStart() {
    return startsMillis() < queue.trialsLeft() * queue.cost.millis();
  }

  private boolean repays(int starts) {
    return starts * startsMillis() < unbegunMillis();
  }

  private double startsMillis() {
    return queue.servingSlots * queue.startMillis();
  }

  private double unbegunMillis() {
    int unbegun = Math.max(queue.freshLeft(), queue.trialsLeft() - queue.heldTrials());
    return unbegun * queue.cost.millis();
  }
}
