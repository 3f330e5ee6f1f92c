package dev.tidemark.coordinator.schedule;

import static java.util.Objects.requireNonNull;

import dev.tidemark.coordinator.confirmation.Word;
import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.coordinator.state.Run;
import dev.tidemark.protocol.message.Heartbeat;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.TrialId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The runs that go on, and the one place where a worker takes or lets go of a trial. */
final class ActiveRuns {
  private static final long CHARGE_MILLIS = 500;

  final Claims claims = new Claims();
  final Division foreground;
  final Division background;
  final UsualShares usualShares = new UsualShares();

  private final Fleet fleet;
  private final Queries queries;
  private final Map<Long, RunQueue> oldestFirst = new TreeMap<>();
  private final Map<String, List<RunQueue>> byCommit = new HashMap<>();
  private final Set<RunQueue> begun = new LinkedHashSet<>();
  private final TrialCosts costs = new TrialCosts();
  private long chargedAtMillis;

  /** Who pays for the commits that heartbeats still show, though their runs have ended. */
  private final Map<String, TeamLine> lastLines = new HashMap<>();

  private final Set<Long> endedUncounted = new TreeSet<>();

  ActiveRuns(Fleet fleet, Queries queries, long nowMillis) {
    foreground = new Division(fleet);
    background = new Division(fleet);
    chargedAtMillis = nowMillis;
    this.fleet = fleet;
    this.queries = queries;
  }

  /** Takes in a run's newest row, and returns whether the run is new. */
  boolean update(Run run, long nowMillis) {
    if (!run.running() && run.isCounting()) {
      endedUncounted.add(run.plan().number());
    } else {
      endedUncounted.remove(run.plan().number());
    }
    RunQueue queue = oldestFirst.get(run.plan().number());
    if (queue != null && run.revision() >= queue.run.revision()) {
      queue.run = run;
      if (!run.running()) {
        remove(queue);
      }
    }
    if (queue != null || !run.running()) {
      return false;
    }
    OpenFindings findings = findingsOf(run.plan().commit());
    queue =
        new RunQueue(
            run, lineOf(run.plan()), fleet, claims, findings, this::millisAhead, nowMillis);
    queries.forEachCounted(run, queue.needed::saw);
    queue.events = queries.eventsOf(run.plan().commit());
    costs.recall(run.plan().pipeline(), queries);
    oldestFirst.put(run.plan().number(), queue);
    byCommit.computeIfAbsent(run.plan().commit(), commit -> new ArrayList<>()).add(queue);
    queue.line.shortestFirst.add(queue);
    queries.findings(run.plan()).forEach(word -> hear(run.plan().commit(), word));
    findings.seeds().forEach(queue.needed::opened);
    return true;
  }

  /** The runs of a commit share them. With no such run, there are none. */
  OpenFindings findingsOf(String commit) {
    return of(commit).isEmpty() ? new OpenFindings(fleet) : of(commit).get(0).findings;
  }

  /** Adds a word, unless no run that goes on has its seed. Only the state keeps such a one. */
  void hear(String commit, Word word) {
    long seed = word.verdict().seed();
    OpenFindings findings = findingsOf(commit);
    boolean wasOpen = findings.isOpen(seed);
    if (hasSeed(commit, seed) && !fleet.distrusted().contains(word.machine())) {
      findings.add(word);
    }
    if (!wasOpen && findings.isOpen(seed)) {
      of(commit).forEach(queue -> queue.needed.opened(seed));
    }
  }

  void close(TrialId trial) {
    findingsOf(trial.commit()).close(trial.seed());
    of(trial.commit()).forEach(queue -> queue.needed.forgetIfUnneeded(trial.seed()));
  }

  void dropWordsOfDistrusted() {
    for (String commit : byCommit.keySet()) {
      findingsOf(commit).drop(fleet.distrusted()).forEach(seed -> close(new TrialId(commit, seed)));
    }
  }

  private boolean hasSeed(String commit, long seed) {
    return of(commit).stream().anyMatch(queue -> queue.plan.seeds().indexOf(seed) >= 0);
  }

  private double millisAhead(RunQueue queue) {
    return queue.line.shortestFirst.stream()
            .takeWhile(other -> !other.equals(queue))
            .mapToDouble(other -> other.share.workMillis(other.freshLeft()))
            .sum()
        / queue.line.fairSlots;
  }

  private void remove(RunQueue queue) {
    Arrears.settle(queue.line);
    costs.learn(queue);
    queue.pace.start().ifPresent(fleet::measured);
    oldestFirst.remove(queue.plan.number());
    queue.line.shortestFirst.remove(queue);
    List<RunQueue> siblings = of(queue.plan.commit());
    siblings.remove(queue);
    queue.findings.seeds().toList().stream()
        .filter(seed -> !hasSeed(queue.plan.commit(), seed))
        .forEach(queue.findings::close);
    if (siblings.isEmpty()) {
      byCommit.remove(queue.plan.commit());
      lastLines.put(queue.plan.commit(), queue.line);
    }
  }

  private TeamLine lineOf(Plan plan) {
    TeamLine line =
        (plan.options().background() ? background : foreground)
            .lineOf(queries.teams().ownerOf(plan.pipeline()));
    line.weight = queries.teams().weightOf(line.team);
    return line;
  }

  Division divisionOf(RunQueue queue) {
    return queue.plan.options().background() ? background : foreground;
  }

  /** Takes in new weights, and pipelines that have changed hands. */
  void readTeams() {
    for (RunQueue queue : oldestFirst()) {
      queue.line.shortestFirst.remove(queue);
      queue.line = lineOf(queue.plan);
      queue.line.shortestFirst.add(queue);
    }
  }

  /** Puts the runs in order. It must follow any {@link #update} that began or ended one. */
  void settle(long nowMillis) {
    begun.forEach(costs::learn);
    StartCost.meanOf(begun.stream().flatMap(queue -> queue.pace.start().stream()).toList())
        .ifPresent(fleet::measured);
    oldestFirst().forEach(queue -> queue.costs(costs.of(queue, fleet.start())));
    fleet.runs(meanTrialMillis());
    if (nowMillis - chargedAtMillis >= CHARGE_MILLIS) {
      charge(Math.min(nowMillis - chargedAtMillis, Fleet.SILENCE_MILLIS));
      chargedAtMillis = nowMillis;
    }
    foreground.divide();
    background.divide();
    begun.clear();
    inOrder()
        .filter(queue -> queue.hadTurn || queue.heldTrials() > 0 || !queue.isHungry())
        .forEach(begun::add);
  }

  /** Over the fleet's slots. */
  private double meanTrialMillis() {
    return begun.stream().mapToDouble(queue -> queue.cost.millis() * queue.servingSlots).sum()
        / fleet.slots();
  }

  /** Goes by what heartbeats show, since the result of a long or hanging trial comes too late. */
  private void charge(long elapsedMillis) {
    Map<TeamLine, Double> usedMillis = new HashMap<>();
    Map<String, Integer> running = coresByCommit();
    Map<RunQueue, Integer> cores = coresByRun();
    fleet.all().forEach(WorkerState::stopServingIfIdle);
    for (RunQueue queue : begun) {
      boolean allBegun = queue.run.remaining() <= cores.getOrDefault(queue, 0);
      queue.lastTrialsAgeMillis = allBegun ? queue.lastTrialsAgeMillis + elapsedMillis : 0;
    }
    running.forEach(
        (commit, busy) ->
            (of(commit).isEmpty()
                    ? Stream.ofNullable(lastLines.get(commit))
                    : of(commit).stream().map(queue -> queue.line))
                .distinct()
                .forEach(
                    line -> usedMillis.merge(line, (double) busy * elapsedMillis, Double::sum)));
    lastLines.keySet().retainAll(running.keySet());
    foreground.charge(usedMillis, elapsedMillis);
    background.charge(usedMillis, elapsedMillis);
    usualShares.observe(foreground.lines(), elapsedMillis);
  }

  Map<String, Integer> coresByCommit() {
    Map<String, Integer> cores = new HashMap<>();
    fleet
        .all()
        .forEach(
            agent ->
                agent.running.forEach(trial -> cores.merge(trial.id().commit(), 1, Integer::sum)));
    return cores;
  }

  /** Two runs of one commit both have the core of a seed that they share. */
  Map<RunQueue, Integer> coresByRun() {
    Map<RunQueue, Integer> cores = new HashMap<>();
    for (WorkerState agent : fleet.all()) {
      for (Heartbeat.Running trial : agent.running) {
        for (RunQueue queue : of(trial.id().commit())) {
          if (queue.plan.seeds().indexOf(trial.id().seed()) >= 0) {
            cores.merge(queue, 1, Integer::sum);
          }
        }
      }
    }
    return cores;
  }

  Collection<RunQueue> oldestFirst() {
    return oldestFirst.values();
  }

  private Stream<RunQueue> inOrder() {
    return Stream.concat(foreground.lines().stream(), background.lines().stream())
        .flatMap(line -> line.shortestFirst.stream());
  }

  /** Leaves out the runs that merely wait, of which there may be thousands. */
  Collection<RunQueue> begun() {
    return begun;
  }

  /** Whether background runs need it, and no others. */
  boolean isBackground(TrialId trial) {
    return needs(trial)
        && of(trial.commit()).stream()
            .allMatch(
                queue -> queue.plan.options().background() || !queue.needed.needs(trial.seed()));
  }

  /** The number of a run that has yet to count the verdicts that it reuses. */
  Optional<Long> nextToCount() {
    return Stream.concat(
            inOrder().filter(q -> q.run.isCounting()).map(q -> q.plan.number()),
            endedUncounted.stream())
        .findFirst();
  }

  List<RunQueue> of(String commit) {
    return byCommit.getOrDefault(commit, List.of());
  }

  @Nullable RunQueue get(long number) {
    return oldestFirst.get(number);
  }

  boolean needs(TrialId trial) {
    return of(trial.commit()).stream().anyMatch(queue -> queue.needed.needs(trial.seed()));
  }

  void take(WorkerState agent, Lease.Trial leased, long nowMillis) {
    TrialId trial = leased.id();
    WorkerState.Hold hold =
        new WorkerState.Hold(nowMillis, leased.recheck() != null, leased.clean());
    if (agent.holds.put(trial, hold) == null) {
      claims.hold(trial, 1);
    }
    int turns = (agent.holds.size() - 1) / agent.info.slots();
    of(trial.commit())
        .forEach(queue -> queue.needed.claimed(agent, trial.seed(), turns, nowMillis));
  }

  void letGo(WorkerState agent, TrialId trial) {
    if (agent.holds.remove(trial) != null) {
      claims.hold(trial, -1);
      returnIfUnclaimed(trial);
    }
  }

  void letGo(WorkerState agent, Predicate<TrialId> which) {
    agent.holds.keySet().stream().filter(which).toList().forEach(trial -> letGo(agent, trial));
  }

  /** Returns those that it let go. */
  List<TrialId> letGoUnneeded(WorkerState agent) {
    List<TrialId> unneeded = agent.holds.keySet().stream().filter(trial -> !needs(trial)).toList();
    unneeded.forEach(trial -> letGo(agent, trial));
    return unneeded;
  }

  void returnIfUnclaimed(TrialId trial) {
    if (claims.copies(trial) == 0) {
      of(trial.commit()).forEach(queue -> queue.needed.unclaimed(trial.seed()));
    }
  }

  /**
   * Believes a worker's list of what it has. That list may be older than a lease that is on its way
   * there, or than a result that has come back.
   *
   * @param graceMillis how long a lease may take to show in the list
   */
  void reconcile(WorkerState agent, Set<TrialId> has, long graceMillis, long nowMillis) {
    letGo(
        agent,
        trial ->
            !has.contains(trial)
                && nowMillis - requireNonNull(agent.holds.get(trial)).sinceMillis >= graceMillis);
    boolean isNews = false;
    for (TrialId trial : has) {
      if (!agent.holds.containsKey(trial)
          && !claims.landing(trial)
          && of(trial.commit()).stream()
              .anyMatch(
                  q ->
                      q.needed.unsaved(trial.seed())
                          && !q.quorum.doubts(agent, trial.seed())
                          && !q.findings.hasWordOf(agent, trial.seed()))) {
        take(agent, new Lease.Trial(trial, null), nowMillis);
        isNews = true;
      }
    }
    if (isNews && agent.serving == null && nowMillis - agent.joinedAtMillis < Fleet.MUSTER_MILLIS) {
      leaveWhereItIs(agent);
    }
  }

  /** A new leader that dealt the workers out afresh would cost most of them their runners. */
  private void leaveWhereItIs(WorkerState agent) {
    agent.holds.keySet().stream()
        .collect(Collectors.groupingBy(TrialId::commit, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .filter(held -> 2 * held.getValue() >= agent.info.slots())
        .max(Map.Entry.comparingByValue())
        .flatMap(held -> of(held.getKey()).stream().filter(RunQueue::isHungry).findFirst())
        .ifPresent(
            queue -> {
              queue.hadTurn = true;
              queue.hasItsPlace = true;
              divisionOf(queue).serves(agent, queue);
            });
  }
}
