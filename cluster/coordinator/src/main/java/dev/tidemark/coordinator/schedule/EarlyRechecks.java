package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.verdict.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * In a run of few trials a core, a seed and then its recheck would take longer than all the rest.
 * So two workers run a sampled seed at once, and the later result is the recheck. In any run they
 * do so for its {@link CleanRechecks clean} one.
 */
final class EarlyRechecks {
  private static final int MOST_TRIALS_PER_SLOT = 8;

  private final Plan plan;
  private final Fleet fleet;
  private final CleanRechecks clean;
  private final Map<Long, Verdict> firstResults = new HashMap<>();

  /** The worker that got each such seed last. */
  private final Map<Long, WorkerState> takers = new HashMap<>();

  private final Set<Long> onOneMachine = new HashSet<>();

  EarlyRechecks(Plan plan, Fleet fleet, CleanRechecks clean) {
    this.clean = clean;
    this.plan = plan;
    this.fleet = fleet;
  }

  static boolean isShort(Plan plan, Fleet fleet) {
    return plan.seeds().size() <= (long) MOST_TRIALS_PER_SLOT * fleet.slots();
  }

  boolean wanted(long seed) {
    return plan.samples(seed)
        && fleet.all().size() > 1
        && (clean.isSample(seed) || isShort(plan, fleet))
        && !firstResults.containsKey(seed);
  }

  void claimed(WorkerState agent, long seed) {
    if (wanted(seed)) {
      if (isOnMachineOf(agent, seed)) {
        onOneMachine.add(seed);
      }
      takers.put(seed, agent);
    }
  }

  /** Whether another worker of this one's machine has the seed's first execution. */
  boolean isOnMachineOf(WorkerState agent, long seed) {
    WorkerState other = takers.get(seed);
    return other != null
        && !other.equals(agent)
        && other.holds.containsKey(new TrialId(plan.commit(), seed))
        && other.machine().equals(agent.machine());
  }

  /** Whether no other machine could have the second execution, so that another process will do. */
  boolean hadOneMachine(long seed) {
    return onOneMachine.contains(seed);
  }

  /**
   * Takes a conclusive result that was not asked for as a recheck. If it disagrees with the other,
   * an ordinary recheck must follow, since only that looks for where the two part.
   */
  boolean disagrees(Verdict verdict) {
    if (wanted(verdict.seed())) {
      firstResults.put(verdict.seed(), verdict);
    }
    return !firstResults.getOrDefault(verdict.seed(), verdict).agreesWith(verdict);
  }
}
