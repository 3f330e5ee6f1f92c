package dev.tidemark.coordinator.schedule;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The order in which one worker tries the runs: by {@link Division} among teams, and by {@link
 * TeamLine} within one. Most workers stop at the first, so the rest of a long queue costs nothing.
 */
final class RunOrder {
  private RunOrder() {}

  /** Offers each run once, and returns whether the taker has said that it has enough. */
  static boolean offer(
      ActiveRuns active,
      Division division,
      WorkerState agent,
      long nowMillis,
      Predicate<RunQueue> taker,
      BooleanSupplier afterEachTeam) {
    List<TeamLine> lines = division.orderFor(agent);
    Set<RunQueue> early = new HashSet<>();
    if (lines.size() > 1) {
      // These get no workers of their own, and the few trials that they need may suit only this
      // one.
      for (RunQueue queue : List.copyOf(active.begun())) {
        if (!queue.isHungry()
            && active.divisionOf(queue).equals(division)
            && early.add(queue)
            && taker.test(queue)) {
          return true;
        }
      }
    }
    RunQueue present = agent.serving;
    if (present != null
        && present.keepsItsWorkers(nowMillis)
        && active.divisionOf(present).equals(division)
        && early.add(present)
        && taker.test(present)) {
      return true;
    }
    // In the worker's own team, a small run has its place in the line.
    for (TeamLine line : lines.subList(Math.min(1, lines.size()), lines.size())) {
      RunQueue express = line.express;
      if (express != null && early.add(express) && taker.test(express)) {
        return true;
      }
    }
    for (TeamLine line : lines) {
      if (line.turnOf(agent, nowMillis).filter(early::add).filter(taker).isPresent()) {
        return true;
      }
      for (RunQueue queue : line.shortestFirst) {
        if (!early.contains(queue) && taker.test(queue)) {
          return true;
        }
      }
      if (afterEachTeam.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }
}
