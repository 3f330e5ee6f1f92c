package dev.tidemark.coordinator.schedule;

/**
 * The first run of a burst takes an idle fleet, moments before the other teams' runs come. Its
 * workers would pay for their new runners, end one trial each, and pay again for another team's. So
 * those that are due to another team let their trials go while their runners are still starting.
 * Each does so once for a run, in case it is then given the same run again.
 */
final class FalseStarts {
  private FalseStarts() {}

  static void callOff(WorkerState agent, ActiveRuns active, long nowMillis) {
    RunQueue queue = agent.serving;
    if (queue == null
        || !queue.isHungry()
        || queue.isTimed()
        || queue.hasItsPlace
        || queue.equals(queue.line.express)) {
      return;
    }
    boolean hasJustBegun =
        agent.holds.entrySet().stream()
            .allMatch(
                hold ->
                    hold.getKey().commit().equals(queue.plan.commit())
                        && nowMillis - hold.getValue().sinceMillis < queue.startMillis());
    if (hasJustBegun
        && agent.calledOffRun != queue.plan.number()
        && queue.servingWorkers > WorkerShare.FEWEST_WORKERS
        && isDueToAnotherTeam(agent, active.divisionOf(queue), queue.line, nowMillis)) {
      agent.calledOffRun = queue.plan.number();
      agent.toDrop.addAll(agent.holds.keySet());
      active.letGo(agent, trial -> true);
      active.divisionOf(queue).releases(agent);
    }
  }

  private static boolean isDueToAnotherTeam(
      WorkerState agent, Division division, TeamLine own, long nowMillis) {
    return division.orderFor(agent).stream()
        .filter(TeamLine::wantsWorkers)
        .findFirst()
        .filter(line -> !line.equals(own))
        .stream()
        .flatMap(line -> line.shortestFirst.stream())
        .filter(other -> other.isHungry() && other.admits(agent, nowMillis))
        .anyMatch(other -> !other.isTimed() || other.width.admits(agent));
  }
}
