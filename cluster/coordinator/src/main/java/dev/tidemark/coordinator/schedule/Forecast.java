package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Standing;
import dev.tidemark.verdict.Shortcuts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Each run's place, and when it should end. The teams' lines drain side by side, each at the pace
 * of its weight, and one that is empty leaves its cores to the others. Other teams will submit more
 * meanwhile, so the further off an end is, the more it goes by the team's {@link UsualShares usual
 * share}.
 */
final class Forecast {
  /** At this distance, the present queue and the usual share count alike. */
  private static final double HORIZON_MILLIS = 300_000;

  private record Backlog(int weight, double millis, boolean timed) {}

  private final Map<RunQueue, Standing> standings = new HashMap<>();
  private final Map<RunQueue, Integer> coresByRun;
  private final Map<RunQueue, List<Spread.Running>> runningByRun = new HashMap<>();
  private final Fleet fleet;
  private final UsualShares usualShares;

  /** How long the trials that now have the cores take, on average. */
  private final double turnoverMillis;

  Forecast(ActiveRuns active, Fleet fleet) {
    this.fleet = fleet;
    coresByRun = active.coresByRun();
    fleet.all().forEach(agent -> noteRunning(agent, active));
    usualShares = active.usualShares;
    turnoverMillis =
        active.begun().stream()
                .filter(queue -> !queue.plan.options().background())
                .mapToDouble(queue -> queue.cost.millis() * coresByRun.getOrDefault(queue, 0))
                .sum()
            / fleet.slots();
    add(active.background, add(active.foreground, 0));
  }

  private void noteRunning(WorkerState agent, ActiveRuns active) {
    for (Heartbeat.Running trial : agent.running) {
      long seed = trial.id().seed();
      WorkerState.Hold hold = agent.holds.get(trial.id());
      for (RunQueue queue : active.of(trial.id().commit())) {
        if (hold != null && queue.pace.timedTrials() > 0 && queue.needed.needs(seed)) {
          boolean cold = hold.clean || !queue.roster.proven(agent);
          double ageMillis = hold.runningMillis() - (cold ? queue.startMillis() : 0);
          runningByRun
              .computeIfAbsent(queue, any -> new ArrayList<>())
              .add(new Spread.Running(ageMillis, !Shortcuts.takenBy(seed)));
        }
      }
    }
  }

  @Nullable Standing of(RunQueue queue) {
    return standings.get(queue);
  }

  /** Returns the CPU time that the division needs. */
  private double add(Division division, double earlierMillis) {
    Map<TeamLine, Backlog> backlogs = new LinkedHashMap<>();
    for (TeamLine line : division.lines()) {
      backlogs.put(
          line,
          new Backlog(
              line.weight,
              line.shortestFirst.stream().mapToDouble(this::unbegunMillis).sum(),
              line.shortestFirst.stream().allMatch(queue -> queue.cost.known())));
    }
    for (TeamLine line : division.lines()) {
      List<Backlog> others =
          backlogs.entrySet().stream()
              .filter(each -> !each.getKey().equals(line))
              .map(Map.Entry::getValue)
              .toList();
      add(line, others, earlierMillis);
    }
    return backlogs.values().stream().mapToDouble(Backlog::millis).sum();
  }

  private void add(TeamLine line, List<Backlog> others, double earlierMillis) {
    double aheadMillis = 0;
    double dueBehindMillis = line.due().stream().mapToDouble(this::dueMillis).sum();
    int place = 0;
    boolean timedAhead = true;
    for (RunQueue queue : line.shortestFirst) {
      aheadMillis += unbegunMillis(queue);
      dueBehindMillis = Math.max(0, dueBehindMillis - dueMillis(queue));
      double ownMillis = aheadMillis + Math.min(aheadMillis, dueBehindMillis);
      boolean express = queue.equals(line.express);
      double perWeight = express ? 0 : Math.max(0, ownMillis - line.owedMillis) / line.weight;
      double othersMillis =
          others.stream()
              .mapToDouble(other -> Math.min(other.millis, perWeight * other.weight))
              .sum();
      double untilLastTrial =
          queue.drained() ? 0 : (earlierMillis + ownMillis + othersMillis) / fleet.slots();
      double usually = express ? 0 : ownMillis / fleet.slots() / usualShares.of(line.team);
      untilLastTrial +=
          Math.max(0, usually - untilLastTrial)
              * untilLastTrial
              / (untilLastTrial + HORIZON_MILLIS);
      timedAhead &= queue.cost.known();
      boolean timed = timedAhead && (othersMillis == 0 || others.stream().allMatch(Backlog::timed));
      Standing standing =
          standing(queue, ++place, untilLastTrial, earlierMillis + othersMillis > 0);
      standings.put(queue, timed || queue.drained() ? standing : standing.unforeseeable());
    }
  }

  private Standing standing(
      RunQueue queue, int place, double untilLastTrialMillis, boolean othersHaveWork) {
    int cores = coresByRun.getOrDefault(queue, 0);
    boolean background = queue.plan.options().background();
    String waitsFor;
    if (queue.isLooping()) {
      waitsFor = "Its trials were stopped as endless, so it gets few cores while others have work";
    } else if (cores > 0 || queue.drained()) {
      waitsFor = null;
    } else if (place > 1) {
      Plan first = queue.line.shortestFirst.get(0).plan;
      waitsFor =
          "Behind %s of %s%s"
              .formatted(
                  first.id(), first.pipeline(), place > 2 ? " and " + (place - 2) + " more" : "");
    } else if (othersHaveWork) {
      waitsFor = background ? "No core is idle" : "Other teams' trials have yet to free its cores";
    } else {
      waitsFor = "Workers are starting on it";
    }
    boolean foreseeable = queue.cost.known() && !queue.isLooping() && !fleet.all().isEmpty();
    double millis = untilLastTrialMillis + forCoresMillis(queue, cores) + lastTrialMillis(queue);
    return new Standing(
        place, background, cores, waitsFor, false, foreseeable ? Math.round(millis) : null);
  }

  /** How long other runs' trials will hold the cores that a new run has yet to get. */
  private double forCoresMillis(RunQueue queue, int cores) {
    double wanted = Math.min(queue.plan.seeds().size(), fleet.slots());
    return turnoverMillis * 3 / 4 * Math.max(0, 1 - (cores + queue.pace.timedTrials()) / wanted);
  }

  /** In a run with a core for each trial, the last is a cold one too. */
  private double lastTrialMillis(RunQueue queue) {
    boolean cold = !queue.roster.anyProven() || queue.plan.seeds().size() <= fleet.slots();
    double wholeMillis = queue.cost.millis() + (cold ? queue.startMillis() : 0);
    double usualMillis = Math.max(wholeMillis / 10, wholeMillis - queue.lastTrialsAgeMillis);
    // The trials that run as its last seed goes out will be much like those that run now.
    List<Spread.Running> running = runningByRun.getOrDefault(queue, List.of());
    return Math.max(usualMillis, queue.pace.spread.untilLastMillis(running));
  }

  private double dueMillis(RunQueue queue) {
    return queue.arrears.isDue() ? Math.min(queue.arrears.owedMillis(), unbegunMillis(queue)) : 0;
  }

  /**
   * Its trials and its new runners. A failure that waits for a witness takes one more of each, and
   * a run that stops at its first failure has little left once it has one.
   */
  private double unbegunMillis(RunQueue queue) {
    if (queue.isLooping()
        || (queue.plan.options().failFast() && queue.run.failedSeed().isPresent())) {
      return 0;
    }
    int unbegun = Math.max(0, queue.run.remaining() - coresByRun.getOrDefault(queue, 0));
    double newRunners = Math.max(0, Math.min(unbegun, queue.line.fairSlots - queue.servingSlots));
    return unbegun * queue.cost.millis() * (1 + queue.plan.options().recheck())
        + (queue.equals(queue.line.express) ? 0 : newRunners * queue.startMillis())
        + queue.findings.seeds().count() * (queue.cost.millis() + queue.startMillis());
  }
}
