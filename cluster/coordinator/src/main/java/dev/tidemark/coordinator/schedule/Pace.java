package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.WorkerInfo;
import dev.tidemark.verdict.Shortcuts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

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
  static final int COSTLY_GUESS = 3;
  private static final int FEWEST_SETTLED = 8;

  final Spread spread = new Spread();

  private final Mean all = new Mean();
  private final Mean cheap = new Mean();
  private final Mean costly = new Mean();
  private final Mean firstCheap = new Mean();
  private final Mean firstCostly = new Mean();
  private final Mean loading = new Mean();
  private final Mean later = new Mean();
  private final Mean settledCheap = new Mean();
  private final Mean settledCostly = new Mean();
  private final Map<String, Integer> trialsByWorker = new HashMap<>();
  private final Set<Integer> runners = new HashSet<>();
  private boolean knowsAllRunners = true;
  private boolean anySaidShared;

  /** Runners may have served the run before this leader knew of them. */
  void inherited() {
    knowsAllRunners = false;
  }

  /**
   * @param slotMillis for how long the trial held its slot, with any start of a runner
   */
  void timed(
      WorkerInfo worker,
      Report.Result result,
      long slotMillis,
      boolean isWorkersFirst,
      boolean isAside) {
    long seed = result.verdict().seed();
    long wallMillis = result.wallMillis();
    if (!timedIfFirst(worker, result, slotMillis, isAside)) {
      spread.add(wallMillis, !Shortcuts.takenBy(seed));
      (Shortcuts.takenBy(seed) ? settledCheap : settledCostly).add(wallMillis);
    }
    if (!isWorkersFirst) {
      later.add(wallMillis);
    }
    all.add(wallMillis);
    (Shortcuts.takenBy(seed) ? cheap : costly).add(wallMillis);
  }

  /**
   * Times the trial if it was its runner's first of the run, and says so. A worker that comes back
   * to the run has new runners, and their trials must not count as warm. Or a start would seem to
   * cost nothing, and the worker would be moved all the more.
   *
   * <p>A runner that has only warmed up says that it is shared, as do all that a new leader finds.
   * And a program other than the worker may never say so, and then only its first trials count.
   *
   * @param isAside whether it was a recheck or a clean trial, whose runner no move has caused
   */
  boolean timedIfFirst(WorkerInfo worker, Report.Result result, long slotMillis, boolean isAside) {
    boolean isNew = runners.add(result.process()) && !isAside;
    boolean isEarly = trialsByWorker.merge(worker.id(), 1, Integer::sum) <= worker.slots();
    anySaidShared |= result.sharedRunner();
    boolean isFirst =
        result.sharedRunner() ? isNew && knowsAllRunners : isEarly || (isNew && anySaidShared);
    if (isFirst) {
      (Shortcuts.takenBy(result.verdict().seed()) ? firstCheap : firstCostly)
          .add(result.wallMillis());
      loading.add(slotMillis - result.wallMillis());
    }
    return isFirst;
  }

  boolean isOfAnUnseenRunner(Report.Result result) {
    return knowsAllRunners && !runners.contains(result.process());
  }

  /** Empty until both new and warm runners have been timed. */
  Optional<StartCost> start() {
    Mean first = firstCheap.count > 0 ? firstCheap : firstCostly;
    Mean warm = firstCheap.count > 0 ? settledCheap : settledCostly;
    return isSettled() && first.count > 0 && warm.count > 0
        ? Optional.of(new StartCost(loading.millis, Math.max(0, first.millis - warm.millis)))
        : Optional.empty();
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
