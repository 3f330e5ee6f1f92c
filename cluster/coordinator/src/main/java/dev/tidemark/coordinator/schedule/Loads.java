package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What each team asks of the workers of each harness, and what it gets. It decides nothing. */
public final class Loads {
  /** Workers run only their own harness, so each harness is a fleet of its own. */
  public record Line(String team, String harness) {}

  /**
   * @param waitingRuns those that have no slot
   * @param queuedMillis the CPU time that its runs still need, without those in the background
   */
  public record Load(int runs, int waitingRuns, int busySlots, double queuedMillis) {
    Load plus(Load other) {
      return new Load(
          runs + other.runs,
          waitingRuns + other.waitingRuns,
          busySlots + other.busySlots,
          queuedMillis + other.queuedMillis);
    }
  }

  /**
   * What a line has spent on new runners under this leader.
   *
   * @param lostMillis how long they held slots before their first step, and how much longer their
   *     first trials took than warm ones
   */
  public record Starts(long runners, double lostMillis) {
    Starts plus(Starts other) {
      return new Starts(runners + other.runners, lostMillis + other.lostMillis);
    }
  }

  /**
   * @param slots by harness
   */
  public record Now(Map<Line, Load> loads, Map<Line, Starts> starts, Map<String, Integer> slots) {
    /** A follower knows none of this. */
    public static final Now UNKNOWN = new Now(Map.of(), Map.of(), Map.of());
  }

  private static final double HEARTBEAT_MILLIS = 1_000;

  private final ActiveRuns active;
  private final Fleet fleet;
  private final Map<Line, Starts> starts = new HashMap<>();

  Loads(ActiveRuns active, Fleet fleet) {
    this.active = active;
    this.fleet = fleet;
  }

  private static Line lineOf(RunQueue queue) {
    return new Line(queue.line.team, queue.plan.harness());
  }

  /**
   * A trial has made no step while its runner starts and opens the job, and also for a moment in a
   * warm runner. If the worker has finished a trial of the run, only the result tells which it was.
   */
  void heard(WorkerState agent) {
    for (Heartbeat.Running trial : agent.running) {
      RunQueue queue = runOf(trial.id().commit()).findFirst().orElse(null);
      if (queue == null || trial.steps() > 0) {
        continue;
      }
      WorkerState.Hold hold = agent.holds.get(trial.id());
      if (!queue.roster.proven(agent)) {
        add(queue, new Starts(0, HEARTBEAT_MILLIS));
      } else if (hold != null) {
        hold.heartbeatsBeforeAStep++;
      }
    }
  }

  /** It must come before the result is timed, which makes its runner known. */
  void reported(WorkerState agent, Report.Result result) {
    WorkerState.Hold hold = agent.holds.get(new TrialId(result.commit(), result.verdict().seed()));
    double openingMillis = hold == null ? 0 : hold.heartbeatsBeforeAStep * HEARTBEAT_MILLIS;
    runOf(result.commit())
        .filter(queue -> !result.locating())
        .filter(queue -> !result.sharedRunner() || queue.pace.isOfAnUnseenRunner(result))
        .forEach(queue -> add(queue, new Starts(1, openingMillis + beyondWarm(queue, result))));
  }

  private double beyondWarm(RunQueue queue, Report.Result result) {
    return queue.cost.basis() == TrialCosts.Basis.WARM_TRIALS
        ? Math.max(0, result.wallMillis() - queue.cost.millis())
        : queue.pace.start().orElse(fleet.start()).warmingMillis();
  }

  private Stream<RunQueue> runOf(String commit) {
    return active.of(commit).stream().limit(1);
  }

  private void add(RunQueue queue, Starts more) {
    starts.merge(lineOf(queue), more, Starts::plus);
  }

  Now now() {
    Map<String, Integer> cores = active.coresByCommit();
    Set<RunQueue> served = active.coresByRun().keySet();
    Set<String> counted = new HashSet<>();
    Map<Line, Load> loads = new HashMap<>();
    for (RunQueue queue : active.oldestFirst()) {
      // Two runs of one commit share its trials.
      int busy = counted.add(queue.plan.commit()) ? cores.getOrDefault(queue.plan.commit(), 0) : 0;
      double queuedMillis = queue.plan.options().background() ? 0 : queue.neededMillis();
      loads.merge(
          lineOf(queue),
          new Load(1, served.contains(queue) ? 0 : 1, busy, queuedMillis),
          Load::plus);
    }
    return new Now(
        loads,
        Map.copyOf(starts),
        fleet.all().stream()
            .map(agent -> agent.info)
            .collect(Collectors.toMap(info -> info.harness(), info -> info.slots(), Integer::sum)));
  }
}
