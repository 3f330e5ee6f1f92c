package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.TrialId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes the cores of background trials count as idle. Such a trial is cancelled once another run
 * has a trial for its core, and is run again later.
 */
final class Yielding {
  private Yielding() {}

  /** Deals as if the worker held no background trial, and then drops those that no longer fit. */
  static void around(WorkerState agent, ActiveRuns active, Runnable deal) {
    Map<TrialId, WorkerState.Hold> aside = new HashMap<>();
    if (!active.background.lines().isEmpty()) {
      aside.putAll(agent.holds);
      aside.keySet().removeIf(trial -> !active.isBackground(trial));
      agent.holds.keySet().removeAll(aside.keySet());
    }
    int before = agent.holds.size();
    try {
      deal.run();
    } finally {
      agent.holds.putAll(aside);
    }
    if (agent.holds.size() - aside.size() > before) {
      aside.entrySet().stream()
          .sorted(Comparator.comparingLong(hold -> -hold.getValue().sinceMillis))
          .limit(Math.max(0, agent.holds.size() - agent.info.slots()))
          .forEach(
              hold -> {
                active.letGo(agent, hold.getKey());
                agent.toDrop.add(hold.getKey());
              });
    }
  }
}
