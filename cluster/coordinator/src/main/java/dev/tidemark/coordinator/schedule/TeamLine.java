package dev.tidemark.coordinator.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One team's runs, in the order in which they get its workers.
 *
 * <p>Runs go in the order of their submission, and one passes another only if it needs clearly less
 * CPU time. Passing a run that has begun costs each of its slots two new runners, so it must gain
 * them a whole turn. A run that passes on a guess gets a few slots, and must pass anew once timed.
 * Runs that were overtaken for long are {@link Arrears due}, and keep half of the team's workers,
 * so none starves in a fleet of any size.
 */
final class TeamLine {
  /** Equal runs never measure quite alike. */
  private static final double CLEARLY_LESS = 1.25;

  /** The trials of a run that has just begun are slow for a while. By half-way they are not. */
  private static final double CLEARLY_LESS_THAN_BEGUN = 2;

  private static final Comparator<RunQueue> BY_SUBMISSION =
      Comparator.comparingLong(RunQueue::submittedAtMillis)
          .thenComparingLong(queue -> queue.plan.number());

  final String team;
  final List<RunQueue> shortestFirst = new ArrayList<>();
  int weight = 1;

  /** Its {@link Division} keeps these. The CPU time that it is owed is negative for a debt. */
  double owedMillis;

  double creditUsedMillis;
  double wantedSlots;

  /** What it has while the same teams have work, if it has any itself. */
  double fairSlots = 1;

  int slots;

  /** A small run that goes ahead of all teams' large ones. */
  @Nullable RunQueue express;

  private List<RunQueue> due = List.of();
  private int hungryRuns;
  private final Set<String> harnesses = new HashSet<>();

  TeamLine(String team) {
    this.team = team;
  }

  void settle() {
    Arrears.settle(this);
    for (int i = 1; i < shortestFirst.size(); i++) {
      for (int at = i; at > 0 && passes(shortestFirst.get(at), shortestFirst.get(at - 1)); at--) {
        Collections.swap(shortestFirst, at, at - 1);
      }
    }
    due = shortestFirst.stream().filter(q -> q.arrears.isDue() && !q.drained()).toList();
    harnesses.clear();
    shortestFirst.forEach(queue -> harnesses.add(queue.plan.harness()));
    hungryRuns = (int) shortestFirst.stream().filter(RunQueue::isHungry).count();
  }

  private static boolean passes(RunQueue behind, RunQueue ahead) {
    return isClearlyLess(behind, ahead)
        || (!ahead.hasItsPlace
            && BY_SUBMISSION.compare(behind, ahead) < 0
            && !isClearlyLess(ahead, behind));
  }

  private static boolean isClearlyLess(RunQueue one, RunQueue other) {
    // A run on credit takes few slots, and has paid for their starts.
    double margin =
        one.hasCredit || other.isHalfDone()
            ? 1
            : other.hadTurn ? CLEARLY_LESS_THAN_BEGUN : CLEARLY_LESS;
    double startsMillis =
        one.hasCredit ? 0 : other.servingSlots * Fleet.STARTS_PER_TURN * other.startMillis();
    return margin * one.trialsAtItsPace() * one.cost.millisBeside(other.cost) + startsMillis
        < other.trialsAtItsPace() * other.cost.millis();
  }

  boolean hasRunsFor(WorkerState agent) {
    return harnesses.contains(agent.info.harness());
  }

  /** Whether some run could use any number of workers. */
  boolean isHungry() {
    return hungryRuns > 0;
  }

  /** An express run needs no workers of the team's own. */
  boolean wantsWorkers() {
    return hungryRuns > (express == null ? 0 : 1);
  }

  List<RunQueue> due() {
    return due;
  }

  /** The due run that the worker serves ahead of the others. It stays until that is repaid. */
  Optional<RunQueue> turnOf(WorkerState agent, long nowMillis) {
    if (due.isEmpty()) {
      return Optional.empty();
    }
    Optional<RunQueue> present = Optional.ofNullable(agent.serving).filter(due::contains);
    int ofOthers =
        due.stream().mapToInt(queue -> queue.servingSlots).sum()
            - (present.isPresent() ? agent.info.slots() : 0);
    if (2 * ofOthers >= fairSlots) {
      return Optional.empty();
    }
    return present.or(
        () ->
            due.stream()
                .filter(queue -> queue.admits(agent, nowMillis))
                .min(
                    Comparator.comparingInt((RunQueue queue) -> queue.servingSlots)
                        .thenComparingDouble(queue -> -queue.arrears.owedMillis())));
  }
}
