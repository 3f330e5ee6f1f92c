package dev.tidemark.coordinator.schedule;

import java.util.List;

/**
 * The CPU time that a run has waited for, because runs of its team that came after it went first.
 * What such a run uses is split among those that it overtook. Once a run is owed enough to repay
 * the starts of its team's slots it is <i>due</i>, and it stays so until it has had that time back.
 */
final class Arrears {
  private static final double LEAST_DUE_MILLIS = 5_000;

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
  static void settle(TeamLine line) {
    List<RunQueue> inOrder = line.shortestFirst;
    for (int i = 0; i < inOrder.size(); i++) {
      RunQueue user = inOrder.get(i);
      double millis = user.arrears.usedMillis;
      if (millis > 0) {
        double dueMillis =
            Math.max(LEAST_DUE_MILLIS, Fleet.STARTS_PER_TURN * user.startMillis())
                * Math.max(1, line.fairSlots);
        user.arrears.usedMillis = 0;
        user.arrears.add(-millis, dueMillis);
        List<RunQueue> overtaken =
            inOrder.subList(i + 1, inOrder.size()).stream()
                .filter(other -> other.plan.number() < user.plan.number() && !other.drained())
                .toList();
        overtaken.forEach(other -> other.arrears.add(millis / overtaken.size(), dueMillis));
      }
    }
  }

  /** A run that no worker could serve for an hour does not get that hour. */
  private void add(double millis, double dueMillis) {
    owedMillis = Math.max(0, Math.min(2 * dueMillis, owedMillis + millis));
    due = owedMillis >= dueMillis || (due && owedMillis > 0);
  }
}
