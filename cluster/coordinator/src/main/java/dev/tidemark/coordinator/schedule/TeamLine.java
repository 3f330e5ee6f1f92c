package dev.tidemark.coordinator.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One team's runs, in the order in which they get its workers.
 *
 * <p>The run that needs the least CPU time goes first, and equal runs finish in the order of their
 * submission. Runs that were overtaken for long are {@link Arrears due}, and share every second
 * turn of each worker, so none starves in a fleet of any size.
 */
final class TeamLine {
  private static final long TURN_MILLIS = 10_000;

  final String team;
  final List<RunQueue> shortestFirst = new ArrayList<>();
  int weight = 1;

  /** Its {@link Division} keeps these. The CPU time that it is owed is negative for a debt. */
  double owedMillis;

  double wantedSlots;

  /** What it has while the same teams have work, if it has any itself. */
  double fairSlots = 1;

  int slots;
  boolean express;

  private List<RunQueue> due = List.of();
  private @Nullable RunQueue head;
  private final Set<String> harnesses = new HashSet<>();

  TeamLine(String team) {
    this.team = team;
  }

  void settle(int fleetSlots) {
    Arrears.settle(shortestFirst, fleetSlots);
    shortestFirst.sort(
        Comparator.comparingDouble(RunQueue::rankedMillis)
            .thenComparingLong(RunQueue::submittedAtMillis)
            .thenComparingLong(queue -> queue.plan.number()));
    due =
        shortestFirst.stream()
            .filter(queue -> queue.arrears.isDue() && !queue.drained())
            .sorted(Comparator.comparingLong(queue -> queue.plan.number()))
            .toList();
    harnesses.clear();
    shortestFirst.forEach(queue -> harnesses.add(queue.plan.harness()));
    head = shortestFirst.stream().filter(RunQueue::isHungry).findFirst().orElse(null);
  }

  /** The first run that could use any number of workers. */
  Optional<RunQueue> head() {
    return Optional.ofNullable(head);
  }

  boolean hasRunsFor(WorkerState agent) {
    return harnesses.contains(agent.info.harness());
  }

  boolean isHungry() {
    return head != null;
  }

  List<RunQueue> due() {
    return due;
  }

  /** The due run that the worker serves just now, ahead of the others. */
  Optional<RunQueue> turnOf(WorkerState agent, long nowMillis) {
    long turn = agent.ordinal + Math.floorDiv(nowMillis, TURN_MILLIS);
    return IntStream.range(0, turn % 2 == 0 ? due.size() : 0)
        .mapToObj(i -> due.get(Math.floorMod(turn / 2 + i, due.size())))
        .filter(queue -> queue.admits(agent, nowMillis))
        .findFirst();
  }
}
