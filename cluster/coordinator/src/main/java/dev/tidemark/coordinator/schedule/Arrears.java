package dev.tidemark.coordinator.schedule;

import java.util.List;

/**
 * The CPU time that a run has waited for, because runs of its team that came after it went first.
 * What such a run uses is split among those that it overtook. Once a run is owed a few seconds of
 * the whole fleet it is <i>due</i>, and it stays so until it has had that time back.
 */
final class Arrears {
  /** Less would not repay a worker's start on another commit. */
  private static final long DUE_FLEET_MILLIS = 5_000;

  private double usedMillis;
  private double owedMillis;
  private boolean due;

  void used(long trialMillis) {
    usedMillis += trialMillis;
  }

  double owedMillis() {
    return owedMillis;
  }

  boolean isDue() {
    return due;
  }

  /** Books what was used since the last time. */
  static void settle(List<RunQueue> inOrder, int fleetSlots) {
    for (int i = 0; i < inOrder.size(); i++) {
      RunQueue user = inOrder.get(i);
      double millis = user.arrears.usedMillis;
      if (millis > 0) {
        user.arrears.usedMillis = 0;
        user.arrears.add(-millis, fleetSlots);
        List<RunQueue> overtaken =
            inOrder.subList(i + 1, inOrder.size()).stream()
                .filter(other -> other.plan.number() < user.plan.number() && !other.drained())
                .toList();
        overtaken.forEach(other -> other.arrears.add(millis / overtaken.size(), fleetSlots));
      }
    }
  }

  /** A run that no worker could serve for an hour does not get that hour. */
  private void add(double millis, int fleetSlots) {
    double dueMillis = (double) DUE_FLEET_MILLIS * fleetSlots;
    owedMillis = Math.max(0, Math.min(2 * dueMillis, owedMillis + millis));
    due = owedMillis >= dueMillis || (due && owedMillis > 0);
  }
}
