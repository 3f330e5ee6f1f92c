package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Run;
import dev.tidemark.protocol.message.WorkerInfo;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Bounds how long a run may fail without saving anything, however its workers come and go. Each new
 * worker might be the one that can run it, so "all have tried" may never be true.
 *
 * <p>At the first failure after the wait, each worker that is there gets one more try. It is over
 * once they have all failed again, have nothing to try, or have left.
 */
final class RollCall {
  private static final long NEVER = Long.MAX_VALUE;

  private final Fleet fleet;
  private final long waitMillis;
  private final Set<WorkerInfo> failedAgain = new HashSet<>();
  private long revision;
  private long failingSinceMillis = NEVER;
  private long calledAtMillis;

  RollCall(Fleet fleet, long waitMillis) {
    this.fleet = fleet;
    this.waitMillis = waitMillis;
  }

  void failed(WorkerState agent, long nowMillis) {
    failingSinceMillis = Math.min(failingSinceMillis, nowMillis);
    if (failingForMillis(nowMillis) >= waitMillis) {
      calledAtMillis = failedAgain.isEmpty() ? nowMillis : calledAtMillis;
      failedAgain.add(agent.info);
    }
  }

  /**
   * Whatever is saved for the run begins the wait anew.
   *
   * @param emptyMillis for how long there was no worker since the last call, which does not count
   */
  void observe(Run run, long emptyMillis) {
    failingSinceMillis += failingSinceMillis == NEVER ? 0 : emptyMillis;
    if (run.revision() != revision) {
      revision = run.revision();
      failingSinceMillis = NEVER;
      failedAgain.clear();
    }
  }

  long failingForMillis(long nowMillis) {
    return failingSinceMillis == NEVER ? 0 : nowMillis - failingSinceMillis;
  }

  boolean isOver(Predicate<WorkerState> hasNothingToTry) {
    return failedAgain.size() >= Witnesses.UNPROVEN
        && !fleet.all().isEmpty()
        && fleet.all().stream()
            .filter(agent -> agent.joinedAtMillis <= calledAtMillis)
            .allMatch(agent -> failedAgain.contains(agent.info) || hasNothingToTry.test(agent));
  }
}
