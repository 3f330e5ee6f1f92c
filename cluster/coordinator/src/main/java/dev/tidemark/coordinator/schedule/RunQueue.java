package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.coordinator.state.Run;
import dev.tidemark.coordinator.state.Saved;
import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.verdict.Shortcuts;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The work that one run still needs. A seed is <i>needed</i> until it is saved and, if the run
 * wants that, rechecked, and for as long as a failure of it waits for a witness. A needed seed is
 * fresh (never handed out), claimed by some workers, or returned and waiting for another.
 */
final class RunQueue {
  private static final long MOST_UPLOAD_MILLIS = 600_000;

  /** Quick trials are not worth leasing one by one. */
  private static final double TAIL_SLACK_MILLIS = 400;

  private static final int RETURNED_LOOKED_AT = 4_096;

  final Plan plan;
  final Roster roster;
  final InconclusiveQuorum quorum;
  final Impasse impasse;
  final Hopelessness hopelessness;
  final RecentDoubts doubts;
  final OpenFindings findings;
  final HarnessWait harnessWait;
  final Pace pace = new Pace();
  final Arrears arrears = new Arrears();
  final WorkerShare share;
  final LoopWatch loops;
  final CleanRechecks clean;
  final EarlyRechecks earlyRechecks;
  final Placement placement = new Placement(this);
  final Stragglers stragglers;

  Run run;
  TeamLine line;
  TrialCosts.Cost cost = TrialCosts.Cost.UNKNOWN;

  /** Of each trial, or 0 if its spec does not say. */
  long events;

  /** Of the workers that are {@link WorkerState#serving} it. */
  int servingWorkers;

  int servingSlots;

  /** Of the last trial that ran cold, or 0. */
  double probeMillis;

  boolean probeWasCostly;

  /** For how long every trial that it needs has been under way. */
  long lastTrialsAgeMillis;

  final long queuedAtMillis;

  /** Whether a command to end the run is on its way. */
  boolean stopping;

  /** Whether its team has spent credit on it, so that it may go ahead of all large runs. */
  boolean hasCredit;

  /** Whether a trial other than its probe was leased. */
  boolean hadTurn;

  /** Epoch millis, or 0 until it happens. */
  private long leasedAtMillis;

  long begunAtMillis;
  long drainedAtMillis;

  private final Claims claims;
  private final int firstRemaining;
  private final BitSet saved = new BitSet();
  private final Map<Long, Saved> rechecks = new HashMap<>();
  private final Set<Long> returned = new LinkedHashSet<>();

  private final FreshSeeds fresh;

  /** Seeds whose verdicts it did not have to run, and whose rechecks have yet to go out. */
  private final Set<Long> reused = new HashSet<>();

  private final Fleet fleet;

  RunQueue(
      Run run,
      TeamLine line,
      Fleet fleet,
      Claims claims,
      OpenFindings findings,
      ToDoubleFunction<RunQueue> millisAhead,
      long nowMillis) {
    this.run = run;
    this.claims = claims;
    this.fleet = fleet;
    this.line = line;
    queuedAtMillis = nowMillis;
    plan = run.plan();
    this.findings = findings;
    roster = new Roster(plan, fleet);
    quorum = new InconclusiveQuorum(fleet, roster, findings, this::unsaved);
    impasse = new Impasse(plan, fleet, roster, quorum, findings, nowMillis);
    hopelessness = new Hopelessness(plan.commit(), fleet, roster, quorum);
    doubts = new RecentDoubts(quorum);
    harnessWait = new HarnessWait(plan.harness(), fleet, nowMillis);
    share =
        new WorkerShare(
            fleet,
            pace,
            () -> millisAhead.applyAsDouble(this),
            () -> this.line.fairSlots,
            nowMillis);
    firstRemaining = run.remaining();
    loops = new LoopWatch(fleet, pace);
    clean = new CleanRechecks(plan, fleet, () -> this.run.failedSeed());
    clean.sample.ifPresent(returned::add);

    earlyRechecks = new EarlyRechecks(plan, fleet, clean);
    stragglers = new Stragglers(this, claims);
    fresh = new FreshSeeds(plan.seeds());
  }

  /** Other runs have the workers while this one counts the verdicts that it reuses. */
  boolean admits(WorkerState agent, long nowMillis) {
    return !run.isCounting() && roster.admits(agent, nowMillis);
  }

  int trialsLeft() {
    return run.remaining() + bulkOfRechecks();
  }

  /**
   * Once it is half done, what is left counts for as long as it will take its part of the team. It
   * stays well below what an equal run needs.
   */
  double trialsAtItsPace() {
    return isHalfDone()
        ? Math.min(0.75 * firstRemaining, run.remaining() / share.ofTeam()) + bulkOfRechecks()
        : trialsLeft();
  }

  boolean isHalfDone() {
    return run.remaining() <= firstRemaining / 2;
  }

  /** The CPU time that it needed when this leader first saw it. */
  double wholeMillis() {
    return cost.millis() * (firstRemaining + bulkOfRechecks());
  }

  /** What a new runner costs it. */
  double startMillis() {
    return pace.start().orElse(fleet.start()).millis();
  }

  /**
   * Whether the worker is warm for it, or each slot would still get more work than its runner
   * costs. So a small run takes few slots, and nobody joins a run for its last seeds.
   */
  boolean repaysStartOf(WorkerState agent) {
    return equals(agent.serving)
        || !isHungry()
        || servingWorkers < WorkerShare.FEWEST_WORKERS
        || servingSlots * startMillis() < trialsLeft() * cost.millis();
  }

  /**
   * Whether a worker that serves it stays, whatever else has come. In a fleet of a few workers, one
   * that leaves may leave the run with no core for minutes. So there a small run keeps them all,
   * and any other keeps its last if that can end it within a turn. Cold trials do not tell, and the
   * worker has just paid for their runners.
   */
  boolean keepsItsWorkers() {
    if (fleet.all().size() > WorkerShare.FEWEST_WORKERS || !run.running() || !isHungry()) {
      return false;
    }
    // A stream of small runs must not keep the workers from those that they have overtaken.
    boolean mayGoOn = line.due().isEmpty() || arrears.isDue();
    double turnMillis = Fleet.STARTS_PER_TURN * startMillis();
    boolean mayEndSoon =
        pace.isSettled() ? trialsLeft() * cost.millis() <= turnMillis * servingSlots : mayGoOn;
    return (equals(line.express) && mayGoOn) || (servingWorkers == 1 && mayEndSoon);
  }

  /** Never 0, so that a fleet which scales on it keeps a worker. A run that loops is soon ended. */
  double neededMillis() {
    return cost.millis() * (isLooping() ? 1 : Math.max(1, run.remaining() + rechecks.size()));
  }

  /** Whether it could use any number of workers. */
  boolean isHungry() {
    return !drained() && !isLooping() && !run.isCounting();
  }

  /** Epoch millis. A large jar's upload does not cost its run its place. */
  long submittedAtMillis() {
    return plan.acceptedAtMillis() - Math.min(plan.uploadMillis(), MOST_UPLOAD_MILLIS);
  }

  boolean isLooping() {
    return loops.loops(heldTrials());
  }

  int heldTrials() {
    return claims.held(plan.commit());
  }

  /**
   * Whether the run is so near its end that one of the quicker workers would finish its last seed
   * before this one finished one more.
   */
  boolean endsSoonerWithout(WorkerState agent) {
    double millis = pace.warmMillis() / share.typicalSlowness();
    int turns = agent.holds.size() / agent.info.slots() + 1;
    double ownMillis = turns * millis * agent.slowness;
    return share.hasOtherThan(agent)
        && heldTrials() > 0
        && ownMillis > freshMillis() + share.quickSlowness() * millis + TAIL_SLACK_MILLIS;
  }

  void avoidEarlierLeases() {
    fresh.avoidEarlierLeases();
    pace.inherited();
  }

  /** A pass that came first does not outrank a failure, so even a saved seed goes out again. */
  void opened(long seed) {
    int index = plan.seeds().indexOf(seed);
    if (index >= 0) {
      fresh.remove(index);
      returned.add(seed);
    }
  }

  void saw(Saved row) {
    saw(row.verdict().seed(), row);
  }

  /**
   * @param row may be null if the run wants no recheck of the seed
   */
  void saw(long seed, @Nullable Saved row) {
    int index = plan.seeds().indexOf(seed);
    if (index < 0) {
      return;
    }
    if (!saved.get(index) && !stragglers.isOut(seed)) {
      reused.add(seed);
    }
    saved.set(index);
    fresh.remove(index);
    if (row != null) {
      findings.saved(row.verdict());
    }
    if (row != null && run.awaitsRecheck(row)) {
      rechecks.put(seed, row);
      returned.add(seed);
    } else {
      rechecks.remove(seed);
      reused.remove(seed);
      forgetIfUnneeded(seed);
    }
  }

  void forgetIfUnneeded(long seed) {
    if (!needs(seed)) {
      returned.remove(seed);
      stragglers.forget(seed);
      quorum.close(seed);
    }
  }

  /** A probe or a clean trial runs cold, and would mislead whatever is planned from the pace. */
  void timed(
      WorkerState agent, Report.Result result, WorkerState.@Nullable Hold hold, long epochMillis) {
    long seed = result.verdict().seed();
    long wallMillis = result.wallMillis();
    long slotMillis = hold == null ? wallMillis : hold.slotMillis(wallMillis);
    boolean isAside = hold != null && (hold.recheck || hold.clean);
    arrears.used(wallMillis);
    if (!loops.isProbe(seed) && (hold == null || !hold.clean)) {
      agent.compared(wallMillis, pace.expectedMillis(seed));
      pace.timed(agent.info, result, slotMillis, !roster.proven(agent), isAside);
    } else {
      probeMillis = wallMillis;
      probeWasCostly = !Shortcuts.takenBy(seed);
      pace.timedIfFirst(agent.info, result, slotMillis, isAside);
    }
    begunAtMillis = begunAtMillis == 0 ? epochMillis - wallMillis : begunAtMillis;
  }

  void leased(long epochMillis) {
    leasedAtMillis = leasedAtMillis == 0 ? epochMillis : leasedAtMillis;
  }

  boolean unsaved(long seed) {
    int index = plan.seeds().indexOf(seed);
    return index >= 0 && !saved.get(index);
  }

  boolean needs(long seed) {
    return unsaved(seed)
        || rechecks.containsKey(seed)
        || (findings.isOpen(seed) && plan.seeds().indexOf(seed) >= 0);
  }

  void claimed(WorkerState agent, long seed, int turns, long nowMillis) {
    if (needs(seed)) {
      if (isCovered(seed)) {
        returned.remove(seed);
      } else {
        returned.add(seed);
      }
      if (unsaved(seed)) {
        earlyRechecks.claimed(agent, seed);
      }
      reused.remove(seed);
      stragglers.handed(agent, seed, turns, nowMillis);
      fresh.remove(plan.seeds().indexOf(seed));
      if (hadTurn || !loops.isProbe(seed)) {
        join(agent, nowMillis);
      }
      roster.leased(agent);
    }
  }

  /** Whether the execution of the seed that goes out now is to be a clean one. */
  boolean takesClean(WorkerState agent, long seed) {
    if (findings.isUndecided(seed)) {
      return findings.of(seed).wantsNewJvmOn(agent.machine());
    }
    return rechecks.containsKey(seed)
        ? awaitsClean(seed)
        : unsaved(seed) && clean.beginsWith(seed, earlyRechecks.wanted(seed));
  }

  boolean awaitsClean(long seed) {
    return needs(seed) && clean.isOwed(seed, rechecks.get(seed));
  }

  private boolean isCovered(long seed) {
    boolean twice = unsaved(seed) && earlyRechecks.wanted(seed) && !loops.hasStalled(seed);
    int wanted = Math.max(quorum.copiesWanted(seed), twice ? 2 : 1);
    return claims.landing(id(seed)) || claims.copies(id(seed)) >= wanted;
  }

  /** Nobody has the seed any more. */
  void unclaimed(long seed) {
    stragglers.unclaimed(seed);
    if (needs(seed)) {
      returned.add(seed);
    }
  }

  /** A returned seed or a recheck if there is one for this worker, or else a fresh seed. */
  Lease.@Nullable Trial next(WorkerState agent, long nowMillis) {
    for (long seed : doubts) {
      if (returned.contains(seed)
          && !isCovered(seed)
          && placement.mayTake(agent, seed, nowMillis)) {
        return placement.trial(agent, seed);
      }
    }
    int lookedAt = 0;
    for (Iterator<Long> seeds = returned.iterator();
        seeds.hasNext() && lookedAt++ < RETURNED_LOOKED_AT; ) {
      long seed = seeds.next();
      if (isCovered(seed)) {
        // It comes back here if its holders let it go.
        seeds.remove();
        stragglers.wentOutForAnotherRun(seed, nowMillis);
      } else if (placement.mayTake(agent, seed, nowMillis)) {
        return placement.trial(agent, seed);
      }
    }
    while (fresh.left() > 0 && quorum.trustsWithFreshSeeds(agent) && !endsSoonerWithout(agent)) {
      long seed = takeFresh();
      if (!returned.contains(seed)) {
        if (claims.copies(id(seed)) == 0) {
          return placement.trial(agent, seed);
        }
        stragglers.wentOutForAnotherRun(seed, nowMillis);
      }
    }
    return null;
  }

  private long takeFresh() {
    for (long seed : clean.ahead.keySet()) {
      if (fresh.remove(plan.seeds().indexOf(seed))) {
        return seed;
      }
    }
    return plan.seeds().at(fresh.take());
  }

  boolean hasReturnedSeedFor(WorkerState agent, long nowMillis) {
    return uncovered().anyMatch(seed -> placement.mayTake(agent, seed, nowMillis));
  }

  /**
   * A seed that the worker could not conclude before. That is worth only a core that would idle.
   */
  Lease.@Nullable Trial retry(WorkerState agent, long nowMillis) {
    return uncovered()
        .filter(seed -> quorum.doubts(agent, seed) && placement.suits(agent, seed, nowMillis))
        .findFirst()
        .map(seed -> placement.trial(agent, seed))
        .orElse(null);
  }

  /** A seed whose failure waits for this worker's word. */
  Optional<Lease.Trial> toWitness(WorkerState agent, long nowMillis) {
    return uncovered()
        .filter(seed -> findings.isUndecided(seed) && placement.mayTake(agent, seed, nowMillis))
        .findFirst()
        .map(seed -> placement.trial(agent, seed));
  }

  private Stream<Long> uncovered() {
    return returned.stream().limit(RETURNED_LOOKED_AT).filter(seed -> !isCovered(seed));
  }

  /** The seed's saved verdict, if that awaits a recheck. */
  @Nullable Saved toRecheck(long seed) {
    return rechecks.get(seed);
  }

  boolean isDue(Saved toRecheck) {
    return clean.isDue(toRecheck, fresh.left());
  }

  TrialId id(long seed) {
    return new TrialId(plan.commit(), seed);
  }

  boolean wants(WorkerState agent, long nowMillis) {
    return share.wants(agent, freshLeft(), nowMillis);
  }

  void join(WorkerState agent, long nowMillis) {
    share.join(agent, freshLeft(), nowMillis);
  }

  /** How long its share has fresh seeds for. */
  double freshMillis() {
    return share.workMillis(freshLeft()) / Math.max(1, share.slots());
  }

  int freshLeft() {
    return fresh.left() + bulkOfRechecks();
  }

  /** A few rechecks fit in behind other runs' trials. More are work like fresh seeds. */
  private int bulkOfRechecks() {
    return reused.size() > fleet.slots() ? reused.size() : 0;
  }

  boolean drained() {
    return freshLeft() == 0;
  }

  Command.Milestones milestones() {
    return new Command.Milestones(plan.number(), leasedAtMillis, begunAtMillis, drainedAtMillis);
  }
}
