package dev.tidemark.coordinator.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides the fleet among the teams that have work, by their weights.
 *
 * <p>It divides workers, and not trials. So a costly trial gains its team nothing, and a worker
 * stays with one commit and keeps its code warm. Whole workers rarely make exact shares, and long
 * trials delay a move, so each team's CPU time is also held against its share. One that is owed
 * time gets more workers until it is repaid. That is also how teams take turns on a single worker.
 *
 * <p>A small run need not wait for its share to do the work: it goes first on any worker, on
 * credit, and its team repays that from its later runs.
 */
final class Division {
  /** A team that no worker could serve for an hour does not get that hour. */
  private static final int MOST_OWED_TURNS = 3;

  /**
   * A small run needs at most so long of the whole fleet, beyond what starting all its slots costs.
   */
  static final double SMALL_RUN_MILLIS = 5_000;

  private final Fleet fleet;
  private final Map<String, TeamLine> lines = new TreeMap<>();
  private final Map<WorkerState, TeamLine> homes = new HashMap<>();

  Division(Fleet fleet) {
    this.fleet = fleet;
  }

  TeamLine lineOf(String team) {
    return lines.computeIfAbsent(team, TeamLine::new);
  }

  Collection<TeamLine> lines() {
    return lines.values();
  }

  /** A worker leaves its team only if the move would not have to be undone. */
  List<TeamLine> orderFor(WorkerState agent) {
    TeamLine home = homes.get(agent);
    List<TeamLine> order = new ArrayList<>(lines());
    order.removeIf(line -> !line.hasRunsFor(agent));
    order.sort(
        Comparator.comparingDouble(
            line ->
                line.slots - line.wantedSlots - (line.equals(home) ? 2 * agent.info.slots() : 0)));
    return order;
  }

  /** Whether the worker has gone over to another team. */
  boolean hasLeft(WorkerState agent, TeamLine line) {
    return line.express == null && line.isHungry() && !homes.getOrDefault(agent, line).equals(line);
  }

  /** The worker has taken trials of a run that could use more workers. */
  void serves(WorkerState agent, RunQueue queue) {
    TeamLine line = queue.line;
    agent.serve(queue);
    if (!queue.equals(line.express)) {
      TeamLine former = homes.put(agent, line);
      line.slots += agent.info.slots();
      if (former != null) {
        former.slots -= agent.info.slots();
      }
    }
  }

  /** The worker is free for whichever team lacks most. */
  void releases(WorkerState agent) {
    agent.serve(null);
    TeamLine former = homes.remove(agent);
    if (former != null) {
      former.slots -= agent.info.slots();
    }
  }

  /** Books the CPU time that each team has used since the last call. */
  void charge(Map<TeamLine, Double> usedMillis, long elapsedMillis) {
    homes
        .entrySet()
        .removeIf(
            home ->
                !fleet.has(home.getKey())
                    || home.getKey().leaving
                    || !home.getValue().wantsWorkers());
    lines().forEach(line -> line.slots = 0);
    homes.forEach((agent, line) -> line.slots += agent.info.slots());

    boolean contested = lines().stream().anyMatch(TeamLine::isHungry);
    for (TeamLine line : lines()) {
      line.creditUsedMillis = Math.max(0, line.creditUsedMillis - line.fairSlots * elapsedMillis);
      line.owedMillis = contested ? line.owedMillis - usedMillis.getOrDefault(line, 0.0) : 0;
    }
    List<TeamLine> claimants =
        lines().stream().filter(line -> line.isHungry() || line.owedMillis < 0).toList();
    // The sum is brought back to zero, which gives each team its share of what all have used.
    double perWeight =
        -claimants.stream().mapToDouble(line -> line.owedMillis).sum() / weightOf(claimants);
    claimants.forEach(line -> line.owedMillis += perWeight * line.weight);
    for (TeamLine line : lines()) {
      line.owedMillis =
          Math.min(
              line.owedMillis,
              line.isHungry() ? MOST_OWED_TURNS * fleet.turnMillis() * fleet.slots() : 0);
    }
    lines()
        .removeIf(
            line ->
                line.shortestFirst.isEmpty() && line.owedMillis == 0 && line.creditUsedMillis == 0);
  }

  /** Brings the lines' order, and the slots that each should have, up to date. */
  void divide() {
    for (TeamLine line : lines()) {
      line.shortestFirst.forEach(this::withdrawCreditOnAWrongGuess);
      line.settle();
      line.wantedSlots = 0;
      line.express = expressOf(line);
    }
    List<TeamLine> sharing = lines().stream().filter(TeamLine::wantsWorkers).toList();
    double turnMillis = fleet.turnMillis();
    double repaidSlots = sharing.stream().mapToDouble(line -> line.owedMillis).sum() / turnMillis;
    double perWeight = (fleet.slots() - repaidSlots) / weightOf(sharing);
    sharing.forEach(
        line -> line.wantedSlots = perWeight * line.weight + line.owedMillis / turnMillis);
    int busyWeight =
        lines().stream().filter(TeamLine::isHungry).mapToInt(line -> line.weight).sum();
    for (TeamLine line : lines()) {
      line.fairSlots =
          (double) fleet.slots() * line.weight / (busyWeight + (line.isHungry() ? 0 : line.weight));
    }
  }

  private void withdrawCreditOnAWrongGuess(RunQueue queue) {
    queue.hasCredit &= queue.hasItsPlace || isSmall(queue);
  }

  private boolean isSmall(RunQueue queue) {
    return queue.wholeMillis() <= smallMillis();
  }

  private double smallMillis() {
    return (SMALL_RUN_MILLIS + fleet.startMillis()) * fleet.slots();
  }

  /**
   * A team has credit for one small run, which comes back at the pace of its share. What it owes
   * for large runs does not count, or the first team of a burst would have none.
   */
  private @Nullable RunQueue expressOf(TeamLine line) {
    RunQueue small =
        line.shortestFirst.stream()
            .filter(
                queue -> queue.isHungry() && isSmall(queue) && !queue.width.hasAllThatAGuessEarns())
            .findFirst()
            .orElse(null);
    if (small != null && !small.hasCredit && line.creditUsedMillis <= smallMillis()) {
      small.hasCredit = true;
      double startsMillis = small.trialsLeft() * small.startMillis();
      line.creditUsedMillis += small.wholeMillis() + Math.min(small.wholeMillis(), startsMillis);
    }
    return small != null && small.hasCredit ? small : null;
  }

  private static int weightOf(List<TeamLine> lines) {
    return Math.max(1, lines.stream().mapToInt(line -> line.weight).sum());
  }
}
