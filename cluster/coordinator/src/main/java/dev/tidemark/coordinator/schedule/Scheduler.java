package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Effects;
import dev.tidemark.coordinator.state.Findings;
import dev.tidemark.coordinator.state.FleetSize;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.Run;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.LeaseRequest;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.Standing;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.protocol.message.Trust;
import dev.tidemark.protocol.message.Workers;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's schedule, from its election until it steps down. It is rebuilt from the saved
 * verdicts and from what workers say they hold. One lock guards it, and it starts no thread.
 */
public final class Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
  private static final long LEASE_IN_FLIGHT_MILLIS = 2_000;

  private static final double WORTH_ABANDONING_MILLIS = 10_000;
  private static final double HUNG_TRIAL_MILLIS = 5_000;

  private final Queries queries;
  private final NodeClock clock;
  private final Fleet fleet;
  private final ActiveRuns active;
  private final LoopLimit loopLimit;
  private final LeasePlanner planner;
  private final Judge judge;
  private final Loads loads;
  private final Vanished vanished = new Vanished();
  private boolean closed;

  /** Made when it is asked for, and kept until the next tick. */
  private @Nullable Forecast forecast;

  public Scheduler(Queries queries, NodeClock clock) {
    this.queries = queries;
    this.clock = clock;
    fleet = new Fleet(queries.counters().runs() > 0, queries.fleet(), clock.monotonicMillis());
    active = new ActiveRuns(fleet, queries, clock.monotonicMillis());
    loopLimit = new LoopLimit(active, fleet);
    planner = new LeasePlanner(active, fleet, loopLimit);
    judge = new Judge(active, fleet, clock);
    loads = new Loads(active, fleet);
  }

  /** Takes over the runs that earlier leaders accepted. Effects must already be flowing here. */
  public synchronized void inherit() {
    fleet.follow(queries.trust());
    queries.activeRuns().forEach(run -> active.update(run, clock.monotonicMillis()));
    active.oldestFirst().forEach(RunQueue::avoidEarlierLeases);
    settle();
  }

  public synchronized void applied(Effects effects) {
    boolean opened = !effects.teams().isEmpty();
    if (opened) {
      active.readTeams();
    }
    boolean ended = false;
    for (Run run : effects.runs()) {
      ended |= !run.running() && active.get(run.plan().number()) != null;
      opened |= active.update(run, clock.monotonicMillis());
    }
    effects
        .rows()
        .forEach(
            (commit, rows) -> active.of(commit).forEach(queue -> rows.forEach(queue.needed::saw)));
    for (Findings.Note note : effects.notes()) {
      if (note.entry() == null) {
        active.close(note.trial());
      } else if (!active.of(note.trial().commit()).isEmpty()) {
        active.hear(note.trial().commit(), note.entry().word(note.trial().seed()));
      }
    }
    effects.trust().forEach(this::follow);
    if (ended) {
      fleet.all().forEach(agent -> agent.toDrop.addAll(active.letGoUnneeded(agent)));
    }
    if (opened || ended) {
      settle();
      fleet.all().forEach(this::offer);
    }
  }

  private void follow(Trust trust) {
    fleet.follow(trust);
    active.dropWordsOfDistrusted();
    fleet.all().stream()
        .filter(agent -> agent.distrusted)
        .forEach(agent -> active.letGo(agent, trial -> true));
  }

  private void settle() {
    active.settle(clock.monotonicMillis());
    planner.probes.choose(active.foreground, fleet.slots(), clock.monotonicMillis());
    forecast = null;
  }

  /** Has the workers that are idle fetch these chunks now. */
  public synchronized void expect(List<String> chunks) {
    for (WorkerState agent : fleet.all()) {
      if (agent.holds.size() < agent.info.slots()) {
        agent.toPrefetch = chunks;
        offer(agent);
      }
    }
  }

  /** Completes when there is work for the worker, or with none when its wait is over. */
  public synchronized CompletableFuture<Lease> lease(LeaseRequest request) {
    long nowMillis = clock.monotonicMillis();
    WorkerState agent = fleet.hear(request.worker(), nowMillis);
    agent.answer(List.of());
    active.reconcile(agent, new HashSet<>(request.holding()), 0, nowMillis);
    CompletableFuture<Lease> answer = new CompletableFuture<>();
    agent.poll = new WorkerState.Poll(answer, nowMillis + request.waitMillis());
    offer(agent);
    return answer;
  }

  private void offer(WorkerState agent) {
    WorkerState.Poll poll = agent.poll;
    if (poll != null) {
      long nowMillis = clock.monotonicMillis();
      List<Lease.Trial> trials =
          closed || agent.leaving ? List.of() : planner.deal(agent, nowMillis, clock.epochMillis());
      if (!trials.isEmpty() || agent.hasNews() || closed || nowMillis >= poll.untilMillis()) {
        agent.answer(trials);
      }
    }
  }

  public synchronized Heartbeat.Reply heartbeat(Heartbeat heartbeat) {
    long nowMillis = clock.monotonicMillis();
    WorkerState agent = fleet.hearHeartbeat(heartbeat.worker(), nowMillis);
    agent.runs(heartbeat.running());
    loopLimit.noteStalls(agent);
    Set<TrialId> has = new HashSet<>(heartbeat.waiting());
    heartbeat.running().forEach(running -> has.add(running.id()));
    agent.leaving |= heartbeat.leaving();
    active.reconcile(agent, has, heartbeat.leaving() ? 0 : LEASE_IN_FLIGHT_MILLIS, nowMillis);
    loads.heard(agent);
    List<TrialId> drop = new ArrayList<>(loopLimit.toStop(agent, nowMillis));
    has.stream().filter(trial -> !closed && !active.needs(trial)).forEach(drop::add);
    active.letGo(agent, trial -> has.contains(trial) && !active.needs(trial));
    offer(agent);
    return new Heartbeat.Reply(
        drop,
        agent.setAside(nowMillis),
        agent.leaving ? List.of() : planner.upcoming(agent, nowMillis),
        agent.holds.isEmpty()
            && active.begun().stream().anyMatch(queue -> queue.roster.hasHeard(agent)));
  }

  /** The worker's trials go out again at once, and nothing counts against it. */
  public synchronized void goodbye(Heartbeat last) {
    WorkerState agent = fleet.remove(last.worker());
    if (agent != null) {
      cutShort(agent, last.running());
      active.letGo(agent, trial -> true);
      agent.answer(List.of());
    }
  }

  /** A run that only waits for its turn is not failing, though it saves nothing. */
  private void cutShort(WorkerState agent, List<Heartbeat.Running> trials) {
    for (Heartbeat.Running cut : trials) {
      active.of(cut.id().commit()).stream()
          .filter(
              queue ->
                  queue.needed.needs(cut.id().seed())
                      && queue.heldTrials() > 0
                      && (queue.hadTurn || !queue.loops.isProbe(cut.id().seed())))
          .forEach(
              queue -> {
                queue.needed.cutShort(cut.id().seed());
                queue.impasse.cutShort(agent, clock.monotonicMillis());
              });
    }
  }

  /** Frees the worker's slots at once. {@link #landed} must follow, whether or not it is saved. */
  public synchronized List<Ruling> reported(Report report) {
    long nowMillis = clock.monotonicMillis();
    WorkerState agent = fleet.hear(report.worker(), nowMillis);
    List<Ruling> rulings = new ArrayList<>();
    for (Report.Result result : report.results()) {
      loads.reported(agent, result);
      rulings.add(judge.rule(agent, result));
    }
    for (Report.Problem problem : report.problems()) {
      active.letGo(agent, trial -> trial.commit().equals(problem.commit()));

      boolean isNews = false;
      for (RunQueue queue : active.of(problem.commit())) {
        isNews |= queue.roster.problem(agent, problem, nowMillis);
        queue.impasse.handedBack(agent, problem.message(), nowMillis);
      }
      if (isNews
          && active.of(problem.commit()).stream().anyMatch(queue -> queue.roster.anyProven())) {
        judge.strike(agent, problem.message());
      }
    }
    offer(agent);
    return rulings;
  }

  /** These results have been applied, or have failed to be. What is still needed goes out again. */
  public synchronized void landed(List<TrialId> trials) {
    boolean workAppeared = false;
    for (TrialId trial : trials) {
      active.claims.land(trial, -1);
      active.returnIfUnclaimed(trial);
      workAppeared |= active.needs(trial);
    }
    if (workAppeared) {
      fleet.all().stream()
          .filter(agent -> agent.holds.size() < agent.info.slots())
          .forEach(this::offer);
    }
  }

  public synchronized List<Command.Milestones> milestones(Set<String> commits) {
    return commits.stream()
        .flatMap(commit -> active.of(commit).stream())
        .map(RunQueue::milestones)
        .toList();
  }

  /** Called ten times a second. Returns the runs to end; {@link #notStopped} undoes one. */
  public synchronized List<Command.Stop> tick() {
    long nowMillis = clock.monotonicMillis();
    fleet.measure(nowMillis);
    for (WorkerState silent : fleet.removeSilent(nowMillis)) {
      LOG.info("Worker {} has gone silent, holding {} trials", silent.id, silent.holds.size());
      active.letGo(silent, trial -> true);
      silent.answer(List.of());
      vanished.add(silent);
    }
    vanished.forGood(fleet, nowMillis).forEach(agent -> cutShort(agent, agent.running));
    settle();
    List<Command.Stop> stops = new ArrayList<>();
    for (RunQueue queue : active.oldestFirst()) {

      queue.share.keepOnly(
          agent ->
              queue.roster.able(agent, nowMillis)
                  && !active.divisionOf(queue).hasLeft(agent, queue.line));

      Command.Stop stop =
          queue.stopping || queue.run.isCounting() ? null : reasonToStop(queue, nowMillis);
      if (stop != null) {
        queue.stopping = true;
        stops.add(stop);
      }
    }
    // A busy worker is offered more with each of its reports and heartbeats.
    fleet.all().stream()
        .filter(
            agent ->
                agent.holds.size() < agent.info.slots()
                    || (agent.poll != null && nowMillis >= agent.poll.untilMillis()))
        .forEach(this::offer);
    return stops;
  }

  private Command.@Nullable Stop reasonToStop(RunQueue queue, long nowMillis) {
    Run run = queue.run;
    Optional<String> refusal = queue.roster.refusal(nowMillis);
    if (refusal.isPresent()) {
      return new Command.Stop(
          queue.plan.id(), RunStatus.State.REFUSED, refusal.get(), clock.epochMillis());
    }
    Optional<String> deadEnd =
        queue
            .harnessWait
            .deadEnd(nowMillis)
            .or(() -> queue.impasse.deadEnd(run, queue.drained(), nowMillis));
    if (deadEnd.isPresent()) {
      return new Command.Stop(
          queue.plan.id(), RunStatus.State.ABANDONED, deadEnd.get(), clock.epochMillis());
    }
    boolean hopeless =
        run.saved() >= Hopelessness.TRIALS
            && run.unfinished() == run.saved()
            && (run.inconclusive() == run.saved() || queue.pace.meanMillis() >= HUNG_TRIAL_MILLIS);
    if (run.remaining() * queue.pace.meanMillis() / fleet.slots() <= WORTH_ABANDONING_MILLIS) {
      return null;
    }
    String why;
    if (hopeless) {
      why =
          "None of the first " + run.saved() + " trials ran to its end, so the rest were not tried";
    } else if (queue.isLooping()
        && run.unfinished() >= Hopelessness.TRIALS
        && 2 * run.unfinished() > run.saved()) {
      why =
          "%d of the first %d trials did not run to their end, so the rest were not tried"
              .formatted(run.unfinished(), run.saved());
    } else if (queue.hopelessness.isAgreed(nowMillis)) {
      why =
          (run.unfinished() == run.saved()
                  ? "No worker ran any trial to its end"
                  : "Most trials do not run to their end on any worker")
              + ", so the rest were not tried. The last: "
              + queue.quorum.lastReason();
    } else {
      return null;
    }
    return new Command.Stop(queue.plan.id(), RunStatus.State.ABANDONED, why, clock.epochMillis());
  }

  public synchronized void notStopped(Command.Stop stop) {
    active.oldestFirst().stream()
        .filter(queue -> queue.plan.id().equals(stop.run()))
        .forEach(queue -> queue.stopping = false);
  }

  /** Empty once the run has ended. */
  public synchronized Optional<Standing> standing(long run) {
    RunQueue queue = active.get(run);
    if (queue == null) {
      return Optional.empty();
    }
    if (forecast == null) {
      forecast = new Forecast(active, fleet);
    }
    Optional<String> witnesses = queue.impasse.awaitedWitnesses(clock.monotonicMillis());
    return Optional.ofNullable(forecast.of(queue))
        .map(
            standing ->
                witnesses
                    .map(
                        words ->
                            new Standing(
                                standing.place(),
                                standing.background(),
                                standing.cores(),
                                words,
                                false,
                                null))
                    .orElse(standing))
        .map(standing -> obstacle(queue.run).map(standing::blockedBy).orElse(standing));
  }

  /** The CPU time that unfinished runs still need, running trials included. */
  public synchronized double queuedCoreSeconds(boolean background) {
    return active.oldestFirst().stream()
            .filter(queue -> queue.plan.options().background() == background)
            .mapToDouble(RunQueue::neededMillis)
            .sum()
        / 1_000;
  }

  public synchronized Optional<String> obstacle(Run run) {
    return Optional.ofNullable(active.get(run.plan().number()))
        .filter(queue -> !queue.run.isCounting())
        .flatMap(queue -> queue.impasse.obstacle(clock.monotonicMillis()));
  }

  /** The next step for a run that has yet to count the verdicts that it reuses. */
  public synchronized Optional<Command.Count> toCount() {
    return active
        .nextToCount()
        .map(run -> new Command.Count(run, Command.SLICE_BYTES, clock.epochMillis()));
  }

  /** The command that asks for a second witness, once a cluster of one machine has gained one. */
  public synchronized Optional<Command> toRaiseWitnesses() {
    return Optional.of(Trust.Change.toWitnesses(Trust.USUAL_WITNESSES))
        .filter(any -> fleet.isNoLongerAlone())
        .map(change -> new Command.ChangeTrust(change, false, clock.epochMillis()));
  }

  /** What the state should remember of the fleet. */
  public synchronized FleetSize usualFleet() {
    return fleet.usual();
  }

  public synchronized boolean isSetAside(String worker) {
    WorkerState agent = fleet.get(worker);
    return agent != null && agent.setAside(clock.monotonicMillis()) != null;
  }

  public synchronized boolean hasWorkerOn(String machine) {
    return fleet.all().stream().anyMatch(agent -> agent.machine().equals(machine));
  }

  public synchronized Workers workers() {
    return fleet.view(clock.monotonicMillis());
  }

  public synchronized Loads.Now loads() {
    return loads.now();
  }

  public synchronized long trialsLeft() {
    return active.oldestFirst().stream().mapToLong(queue -> queue.run.remaining()).sum();
  }

  /** Answers every waiting worker, so that it goes to find the new leader. */
  public synchronized void close() {
    closed = true;
    fleet.all().forEach(this::offer);
  }
}
