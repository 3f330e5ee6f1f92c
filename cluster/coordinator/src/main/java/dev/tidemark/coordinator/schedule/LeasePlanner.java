package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.schedule.Stragglers.Lateness;
import dev.tidemark.protocol.message.Lease;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the trials of one lease.
 *
 * <p>Runs are tried in their {@link RunOrder}. One whose {@link WorkerShare} is full is passed over
 * unless its team has no other work. One whose {@link Width} is full, or that loops and has its few
 * cores, is passed over unless no team has. Background runs come last. A worker gets a trial for
 * each slot, and a backlog that carries it through an election and shrinks as the run ends.
 */
final class LeasePlanner {

  private static final double BACKLOG_MILLIS = 1_500;

  /** Or a large fleet would ask for quick trials one by one, just as it reports the last. */
  private static final double LEAST_BACKLOG_MILLIS = 400;

  private static final int BACKLOG_PER_SLOT = 100;
  private static final int UPCOMING_RUNS = 2;
  private static final double FETCH_AHEAD_MILLIS = 10_000;

  /** Worth a core that has fresh seeds to run. Its recheck may yet have to follow it. */
  private static final Lateness STUCK = new Lateness(3, 2 * BACKLOG_MILLIS, 2, false);

  /** Worth a core that a later run could use. */
  private static final Lateness VERY_LATE = new Lateness(3, 2 * BACKLOG_MILLIS, 3, false);

  /** The same, while no trial of the run has ended. */
  private static final Lateness UNHEARD_OF = new Lateness(0, 30_000, 3, false);

  /** Worth a core that would idle. */
  private static final Lateness LATE = new Lateness(1.5, 200, 3, true);

  private final ActiveRuns active;
  private final Fleet fleet;
  private final LoopLimit loopLimit;
  final Probes probes = new Probes();

  LeasePlanner(ActiveRuns active, Fleet fleet, LoopLimit loopLimit) {
    this.loopLimit = loopLimit;
    this.active = active;
    this.fleet = fleet;
  }

  List<Lease.Trial> deal(WorkerState agent, long nowMillis, long epochMillis) {
    if (active.oldestFirst().isEmpty() || agent.setAside(nowMillis) != null) {
      return List.of();
    }
    List<Lease.Trial> dealt = new ArrayList<>();
    FalseStarts.callOff(agent, active, nowMillis);
    probe(agent, dealt, nowMillis, epochMillis);
    if (agent.onProbation() && agent.holds.isEmpty()) {
      witnessFirst(agent, dealt, nowMillis);
    }
    Yielding.around(
        agent, active, () -> deal(agent, active.foreground, dealt, nowMillis, epochMillis));
    if (dealt.isEmpty() && agent.toDrop.isEmpty() && !active.background.lines().isEmpty()) {
      deal(agent, active.background, dealt, nowMillis, epochMillis);
    }
    return dealt;
  }

  private void deal(
      WorkerState agent,
      Division division,
      List<Lease.Trial> dealt,
      long nowMillis,
      long epochMillis) {
    List<RunQueue> passedOver = new ArrayList<>();
    List<RunQueue> looping = new ArrayList<>();
    List<RunQueue> wideEnough = new ArrayList<>();
    Predicate<RunQueue> fills =
        queue -> fill(agent, queue, loopLimit.cap(queue), dealt, nowMillis, epochMillis);
    Predicate<RunQueue> inTurn =
        queue -> {
          if (queue.stopping || !queue.admits(agent, nowMillis)) {
            return false;
          }
          if (queue.mayLoop()) {
            if (loopLimit.isAwaited(agent, nowMillis)) {
              return false;
            }
            looping.add(queue);
          }
          if (!queue.width.admits(agent)) {
            wideEnough.add(queue);
            return false;
          }
          if (!queue.wants(agent, nowMillis) || queue.width.leavesToItsTeam(agent)) {
            passedOver.add(queue);
            return false;
          }
          return fills.test(queue);
        };
    BooleanSupplier outOfTurn =
        () -> {
          passedOver.sort(Comparator.comparingDouble(RunQueue::freshMillis).reversed());
          boolean busy = passedOver.stream().anyMatch(fills);
          passedOver.clear();
          return busy;
        };
    if (RunOrder.offer(active, division, agent, nowMillis, inTurn, outOfTurn)
        || wideEnough.stream()
            .filter(queue -> queue.width.gainsFromAnIdleWorker())
            .sorted(Comparator.comparingDouble(queue -> -queue.width.millisPerSlot()))
            .anyMatch(fills)) {
      return;
    }
    looping.sort(Comparator.comparingInt(RunQueue::heldTrials));
    for (RunQueue queue : looping) {
      if (fill(agent, queue, LoopLimit.NO_CAP, dealt, nowMillis, epochMillis)) {
        return;
      }
    }
    List<RunQueue> begun =
        active.begun().stream().filter(queue -> active.divisionOf(queue).equals(division)).toList();
    fillIdleSlots(agent, begun, dealt, nowMillis);
    retryOnIdleSlots(agent, begun, dealt, nowMillis);
  }

  /**
   * A worker that comes back from being set aside has one try. If that always went to a seed which
   * hangs on every machine, another run's failure might never get its second witness.
   */
  private void witnessFirst(WorkerState agent, List<Lease.Trial> dealt, long nowMillis) {
    active.oldestFirst().stream()
        .filter(queue -> !queue.stopping && queue.admits(agent, nowMillis))
        .flatMap(queue -> queue.needed.toWitness(agent, nowMillis).stream())
        .findFirst()
        .ifPresent(trial -> hand(agent, trial, dealt, nowMillis));
  }

  /** Gives a sound worker one trial of a run that it has joined ahead of its turn. */
  private void probe(WorkerState agent, List<Lease.Trial> dealt, long nowMillis, long epochMillis) {
    if (!agent.isCredible()
        || (agent.serving != null && agent.serving.keepsItsWorkers(nowMillis))) {
      return;
    }
    for (RunQueue queue : probes.wanting(agent)) {
      if (!queue.stopping
          && queue.admits(agent, nowMillis)
          && !agent.holdsAny(queue.plan.commit())) {
        Lease.Trial trial = queue.needed.next(agent, nowMillis);
        if (trial != null) {
          queue.loops.probes(trial.id().seed());
          hand(agent, trial, dealt, nowMillis);
          queue.leased(epochMillis);
          return;
        }
      }
    }
  }

  /** Returns whether the run keeps the worker busy. */
  private boolean fill(
      WorkerState agent,
      RunQueue queue,
      int cap,
      List<Lease.Trial> dealt,
      long nowMillis,
      long epochMillis) {
    if (cap != LoopLimit.NO_CAP && queue.doubts.lastAwaitsOthers(agent, nowMillis)) {
      // Its few cores must go to other workers, or no seed would get a second witness.
      return false;
    }
    int slots = agent.info.slots();
    boolean yields =
        queue.plan.options().background()
            && !agent.holds.keySet().stream().allMatch(active::isBackground);
    int backlog = queue.mayLoop() || yields ? 0 : backlog(agent, queue);
    // Topping up only once half of the backlog is gone saves a round trip for each trial.
    boolean wantsMore = !dealt.isEmpty() || agent.holds.size() < slots + (backlog + 1) / 2;
    while (wantsMore && agent.holds.size() < slots + backlog && queue.heldTrials() < cap) {
      Lease.Trial trial = next(agent, queue, nowMillis);
      if (trial == null) {
        break;
      }
      hand(agent, trial, dealt, nowMillis);
      queue.leased(epochMillis);
      queue.hadTurn = true;
      queue.hasItsPlace |= queue.isTimed();
      if (queue.isHungry()) {
        active.divisionOf(queue).serves(agent, queue);
      }
    }
    if ((queue.drained() || queue.mayLoop())
        && !yields
        && agent.holds.size() > slots
        && queue.heldTrials() < cap
        && !holdsWorkOf(agent, queue)) {
      // Later runs keep every backlog full, so what this one still needs cannot wait for a free
      // slot.
      Lease.Trial trial = next(agent, queue, nowMillis);
      if (trial != null) {
        hand(agent, trial, dealt, nowMillis);
      }
    }
    if (queue.drained() && queue.drainedAtMillis == 0) {
      queue.drainedAtMillis = epochMillis;
    }
    return agent.holds.size() >= slots && !queue.drained() && queue.heldTrials() < cap;
  }

  /** The trials of a longer run of its commit are no work of this one's. */
  private static boolean holdsWorkOf(WorkerState agent, RunQueue queue) {
    return agent.holds.keySet().stream()
        .anyMatch(
            trial ->
                trial.commit().equals(queue.plan.commit()) && queue.needed.needs(trial.seed()));
  }

  private static Lease.@Nullable Trial next(WorkerState agent, RunQueue queue, long nowMillis) {
    boolean pastHalf = queue.freshLeft() < queue.plan.seeds().size() / 2;
    Lease.Trial trial =
        pastHalf && queue.roster.proven(agent)
            ? queue.stragglers.late(agent, STUCK, nowMillis)
            : null;
    if (trial == null) {
      trial = queue.needed.next(agent, nowMillis);
    }
    if (trial == null) {
      trial =
          queue.stragglers.late(
              agent, queue.pace.timedTrials() > 0 ? VERY_LATE : UNHEARD_OF, nowMillis);
    }
    return trial;
  }

  /**
   * The large runs that the worker serves now and next. It joins the next one's share a little
   * ahead, so that it has the jars by then, and fetches none that it will not use.
   */
  List<String> upcoming(WorkerState agent, long nowMillis) {
    agent.upcoming.clear();
    double busyMillis = 0;
    List<RunQueue> line =
        active.foreground.orderFor(agent).stream()
            .filter(TeamLine::isHungry)
            .findFirst()
            .map(first -> first.shortestFirst)
            .orElse(List.of());
    for (RunQueue queue : line) {
      if (busyMillis > FETCH_AHEAD_MILLIS || agent.upcoming.size() == UPCOMING_RUNS) {
        break;
      }
      if (queue.admits(agent, nowMillis) && queue.wants(agent, nowMillis) && !queue.mayLoop()) {
        if (queue.freshLeft() >= fleet.slots()) {
          queue.join(agent, nowMillis);
          agent.upcoming.add(queue);
        }
        busyMillis += queue.freshMillis();
      }
    }
    return agent.upcoming.stream().map(queue -> queue.plan.commit()).toList();
  }

  /**
   * A core that would idle reruns what is merely late or slow, if it has the commit loaded already.
   */
  private void fillIdleSlots(
      WorkerState agent, List<RunQueue> begun, List<Lease.Trial> dealt, long nowMillis) {
    for (RunQueue queue : begun) {
      while (agent.holds.size() < agent.info.slots()
          && queue.roster.proven(agent)
          && queue.admits(agent, nowMillis)) {
        Lease.Trial trial = queue.stragglers.late(agent, LATE, nowMillis);
        if (trial == null) {
          trial = queue.stragglers.laggard(agent, nowMillis);
        }
        if (trial == null) {
          break;
        }
        hand(agent, trial, dealt, nowMillis);
      }
    }
  }

  private void retryOnIdleSlots(
      WorkerState agent, List<RunQueue> begun, List<Lease.Trial> dealt, long nowMillis) {
    for (RunQueue queue : begun) {
      while (agent.holds.size() < agent.info.slots()
          && !queue.stopping
          && queue.admits(agent, nowMillis)) {
        Lease.Trial trial = queue.needed.retry(agent, nowMillis);
        if (trial == null) {
          break;
        }
        hand(agent, trial, dealt, nowMillis);
      }
    }
  }

  /** None before its first result: it may be slow to get the jars, or every trial may hang. */
  private int backlog(WorkerState agent, RunQueue queue) {
    if (!queue.roster.proven(agent) || queue.pace.timedTrials() == 0) {
      return 0;
    }
    int slots = agent.info.slots();
    double trialMillis = Math.max(1, Math.max(queue.pace.meanMillis(), agent.trialMillis));
    double perSlot =
        Math.min(BACKLOG_PER_SLOT, Math.ceil(slots * BACKLOG_MILLIS / trialMillis) / slots);
    double fairShare = queue.freshLeft() / (2.0 * Math.max(slots, queue.share.slots()));
    return (int)
        (slots
            * Math.min(
                perSlot, Math.max(fairShare, Math.floor(LEAST_BACKLOG_MILLIS / trialMillis))));
  }

  private void hand(WorkerState agent, Lease.Trial trial, List<Lease.Trial> dealt, long nowMillis) {
    // The commit's runs share the seed, so any of them may be the one that asks for this.
    boolean clean =
        active.of(trial.id().commit()).stream()
            .anyMatch(queue -> queue.needed.takesClean(agent, trial.id().seed()));
    Lease.Trial leased = new Lease.Trial(trial.id(), trial.recheck(), clean);
    active.take(agent, leased, nowMillis);
    dealt.add(leased);
  }
}
