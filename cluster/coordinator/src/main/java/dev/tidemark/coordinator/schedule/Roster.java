package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.WorkerInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * How each worker has fared with one run's commit. One that has concluded a trial of it is
 * <i>proven</i>, and one that keeps handing its trials back is <i>troubled</i>.
 */
final class Roster {
  private static final long TROUBLE_PAUSE_MILLIS = 3_000;
  private static final int TROUBLES = 2;

  private final Plan plan;
  private final Fleet fleet;
  private final Set<String> proven = new HashSet<>();
  private final Set<String> heardFrom = new HashSet<>();
  private final Set<String> handedBackSinceLease = new HashSet<>();
  private final Map<String, Integer> conclusionsOverDoubts = new HashMap<>();
  private final Map<String, String> refusals = new LinkedHashMap<>();
  private final List<WorkerInfo> refusers = new ArrayList<>();
  private final Map<String, Integer> troublesInARow = new HashMap<>();
  private final Map<String, Long> pausedUntilMillis = new HashMap<>();

  Roster(Plan plan, Fleet fleet) {
    this.plan = plan;
    this.fleet = fleet;
  }

  /** The worker has answered, with a result that proves nothing yet. */
  void heard(WorkerState agent) {
    heardFrom.add(agent.id);
  }

  boolean hasHeard(WorkerState agent) {
    return heardFrom.contains(agent.id);
  }

  void concluded(WorkerState agent) {
    tried(agent, true);
    troublesInARow.remove(agent.id);
  }

  void tried(WorkerState agent, boolean ranToEnd) {
    heard(agent);
    if (ranToEnd) {
      proven.add(agent.id);
    }
    conclusionsOverDoubts.merge(agent.id, ranToEnd ? 1 : -1, Integer::sum);
  }

  void leased(WorkerState agent) {
    handedBackSinceLease.remove(agent.id);
  }

  /** Returns false if the worker has had no trial since it last said so: reports are repeated. */
  boolean problem(WorkerState agent, Report.Problem problem, long nowMillis) {
    boolean isNews = handedBackSinceLease.add(agent.id);
    heard(agent);
    proven.remove(agent.id);
    if (!problem.refused()) {
      pausedUntilMillis.put(agent.id, nowMillis + TROUBLE_PAUSE_MILLIS);
      troublesInARow.merge(agent.id, isNews ? 1 : 0, Integer::sum);
    } else if (refusals.put(agent.id, problem.message()) == null) {
      refusers.add(agent.info);
    }
    return isNews;
  }

  /** Whether the worker could run this commit, now or after a short pause. */
  boolean able(WorkerState agent, long nowMillis) {
    return agent.info.harness().equals(plan.harness())
        && agent.setAside(nowMillis) == null
        && !refusals.containsKey(agent.id);
  }

  boolean admits(WorkerState agent, long nowMillis) {
    return able(agent, nowMillis)
        && nowMillis >= pausedUntilMillis.getOrDefault(agent.id, Long.MIN_VALUE);
  }

  boolean proven(WorkerState agent) {
    return proven.contains(agent.id);
  }

  boolean anyProven() {
    return !proven.isEmpty();
  }

  boolean isTroubled(WorkerState agent) {
    return troublesInARow.getOrDefault(agent.id, 0) >= TROUBLES;
  }

  boolean mostlyFails(WorkerState agent) {
    return mostlyFails(agent.id);
  }

  private boolean mostlyFails(String id) {
    return heardFrom.contains(id)
        && (!proven.contains(id) || conclusionsOverDoubts.getOrDefault(id, 0) < 0);
  }

  /** Whether they are here or have left. */
  long workersThatMostlyFail() {
    return heardFrom.stream().filter(this::mostlyFails).count();
  }

  /** Whether every worker that could run the commit is among these. */
  boolean noneBut(Predicate<WorkerState> these, long nowMillis) {
    return fleet.mustered(nowMillis)
        && fleet.all().stream().allMatch(agent -> these.test(agent) || !able(agent, nowMillis));
  }

  /** Once somebody is proven, a first trial that stands still is not waited for. */
  boolean awaitsFirstWord(long nowMillis) {
    return !fleet.mustered(nowMillis)
        || fleet.all().stream()
            .filter(agent -> !heardFrom.contains(agent.id))
            .flatMap(
                agent ->
                    agent.holds.keySet().stream()
                        .filter(trial -> proven.isEmpty() || !agent.stalled().contains(trial)))
            .anyMatch(trial -> trial.commit().equals(plan.commit()));
  }

  /** Why the commit cannot run here, once that is not just the fault of some machines. */
  Optional<String> refusal(long nowMillis) {
    boolean settled =
        !refusals.isEmpty()
            && fleet.usual().bestAreAmong(refusers)
            && (noneBut(agent -> false, nowMillis)
                || (proven.isEmpty()
                    && (refusals.size() >= Witnesses.CERTAIN
                        || (refusals.size() >= Witnesses.UNPROVEN
                            && !awaitsFirstWord(nowMillis)))));
    return settled ? refusals.values().stream().findFirst() : Optional.empty();
  }
}
