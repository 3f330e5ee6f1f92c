package dev.tidemark.coordinator.schedule;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out whether a run's trials loop. Such a trial holds its core until the watchdog ends it,
 * and costs a warm runner, so such runs get few cores while others have work.
 *
 * <p>Heartbeats show a loop within seconds, but by then a run in which most seeds loop would have
 * every core. So a run that waits in the queue sends a few <i>probes</i> ahead of its turn.
 */
final class LoopWatch {
  private static final int FEWEST_PROBES = 3;
  private static final int SLOTS_PER_PROBE = 100;

  /** Fewer stalled trials than one in so many may be one sick machine's, and cost little. */
  private static final int TRIALS_PER_STALL = 50;

  private final Fleet fleet;
  private final Pace pace;

  /** A seed that goes to two workers is here twice. */
  private final List<Long> probes = new ArrayList<>();

  /** Seeds that were seen to stand still, and that have not moved or been concluded since. */
  private final Set<Long> stalled = new HashSet<>();

  LoopWatch(Fleet fleet, Pace pace) {
    this.fleet = fleet;
    this.pace = pace;
  }

  boolean wantsProbe() {
    return probes.size() < Math.max(FEWEST_PROBES, fleet.slots() / SLOTS_PER_PROBE);
  }

  boolean wasProbed() {
    return !probes.isEmpty();
  }

  void probes(long seed) {
    probes.add(seed);
  }

  boolean isProbe(long seed) {
    return probes.contains(seed);
  }

  void stalled(long seed) {
    stalled.add(seed);
  }

  boolean hasStalled(long seed) {
    return stalled.contains(seed);
  }

  void concluded(long seed) {
    stalled.remove(seed);
  }

  boolean loops(int heldTrials) {
    return !stalled.isEmpty()
        && stalled.size() * (long) TRIALS_PER_STALL >= pace.timedTrials() + heldTrials;
  }
}
