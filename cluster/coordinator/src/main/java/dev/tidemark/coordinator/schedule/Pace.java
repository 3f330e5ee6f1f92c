package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Shortcuts;
import java.util.HashMap;
import java.util.Map;

/** How long a run's trials take. It follows the last few dozen, and so forgets the cold ones. */
final class Pace {
  private static final class Mean {
    long count;
    double millis;

    void add(long wallMillis) {
      millis += (wallMillis - millis) / Math.min(++count, WINDOW);
    }
  }

  private static final int WINDOW = 32;
  private static final int COSTLY_GUESS = 3;
  private static final int FEWEST_SETTLED = 8;

  private final Mean all = new Mean();
  private final Mean cheap = new Mean();
  private final Mean costly = new Mean();
  private final Mean first = new Mean();
  private final Mean laterCheap = new Mean();
  private final Mean later = new Mean();
  private final Mean settledCheap = new Mean();
  private final Mean settledCostly = new Mean();
  private final Map<String, Integer> trialsByWorker = new HashMap<>();

  void timed(WorkerInfo worker, long seed, long wallMillis, boolean isWorkersFirst) {
    if (trialsByWorker.merge(worker.id(), 1, Integer::sum) > worker.slots()) {
      (Shortcuts.takenBy(seed) ? settledCheap : settledCostly).add(wallMillis);
    }
    if (Shortcuts.takenBy(seed)) {
      (isWorkersFirst ? first : laterCheap).add(wallMillis);
    }
    if (!isWorkersFirst) {
      later.add(wallMillis);
    }
    all.add(wallMillis);
    (Shortcuts.takenBy(seed) ? cheap : costly).add(wallMillis);
  }

  /** How much longer a worker's first trial took than one takes now. */
  double startMillis() {
    return Math.max(0, first.millis - laterCheap.millis);
  }

  long timedTrials() {
    return all.count;
  }

  /** 0 until a trial has ended. */
  double meanMillis() {
    return all.millis;
  }

  /** Leaves out each worker's first. */
  double warmMillis() {
    return later.count > 0 ? later.millis : all.millis;
  }

  /** Whether some trials have run on slots that had run one before. */
  boolean isSettled() {
    return settledCheap.count >= FEWEST_SETTLED;
  }

  /** The mean over a whole run. Costly seeds go early, so the last few dozen are no fair sample. */
  double overallMillis() {
    if (!isSettled()) {
      return warmMillis();
    }
    double extraMillis = settledCostly.count == 0 ? 0 : settledCostly.millis - settledCheap.millis;
    return settledCheap.millis + extraMillis / Shortcuts.PERIOD;
  }

  double expectedMillis(long seed) {
    return Shortcuts.takenBy(seed) ? cheapMillis() : costlyMillis();
  }

  double leastExpectedMillis() {
    return Math.min(cheapMillis(), costlyMillis());
  }

  private double cheapMillis() {
    return cheap.count > 0 ? cheap.millis : all.millis;
  }

  /** Costly seeds go early, so the few that a new leader sees are those of the slowest workers. */
  private double costlyMillis() {
    double guess = COSTLY_GUESS * cheapMillis();
    return costly.count >= WINDOW
        ? costly.millis
        : costly.count > 0 ? Math.min(costly.millis, guess) : guess;
  }
}
