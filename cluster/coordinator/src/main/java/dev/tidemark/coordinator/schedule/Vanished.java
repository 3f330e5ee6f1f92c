package dev.tidemark.coordinator.schedule;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The workers that went silent while they ran trials. One that was only cut off comes back as the
 * same process, and still finishes them. One that stays away has cut them short.
 */
final class Vanished {
  private static final long GONE_MILLIS = 60_000;

  private final Deque<WorkerState> silent = new ArrayDeque<>();

  void add(WorkerState agent) {
    if (!agent.running.isEmpty()) {
      silent.add(agent);
    }
  }

  /** Gives each of them once. */
  List<WorkerState> forGood(Fleet fleet, long nowMillis) {
    List<WorkerState> gone = new ArrayList<>();
    while (!silent.isEmpty() && nowMillis - silent.element().heardAtMillis >= GONE_MILLIS) {
      WorkerState agent = silent.remove();
      WorkerState back = fleet.get(agent.id);
      if (!fleet.all().isEmpty() && (back == null || !back.info.equals(agent.info))) {
        gone.add(agent);
      }
    }
    return gone;
  }
}
