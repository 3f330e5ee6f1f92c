package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Command;
import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.coordinator.state.Run;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.TrialId;
import dev.tidemark.verdict.Shortcuts;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * One unfinished run in the scheduler. It holds the parts that decide about the run, and says how
 * much time its {@link NeededSeeds} take, and whether that is worth another worker.
 */
final class RunQueue {
  private static final long MOST_UPLOAD_MILLIS = 600_000;

  /** Quick trials are not worth leasing one by one. */
  private static final double TAIL_SLACK_MILLIS = 400;

  final Plan plan;
  final NeededSeeds needed;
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
  final Width width;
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

  /**
   * Whether it had a turn on more than a guess. Until then, the runs that it passed may pass it
   * back.
   */
  boolean hasItsPlace;

  private boolean isTimed;
  private boolean isInherited;

  /** Epoch millis, or 0 until it happens. */
  private long leasedAtMillis;

  long begunAtMillis;
  long drainedAtMillis;

  private final Claims claims;
  private final int firstRemaining;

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
    clean = new CleanRechecks(plan, fleet, () -> this.run.failedSeed());
    needed = new NeededSeeds(this, claims, fleet);
    roster = new Roster(plan, fleet);
    quorum = new InconclusiveQuorum(fleet, roster, findings, needed::unsaved);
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
    width = new Width(this, fleet);
    firstRemaining = run.remaining();
    loops = new LoopWatch(fleet, pace);

    earlyRechecks = new EarlyRechecks(plan, fleet, clean);
    stragglers = new Stragglers(this, claims);
  }

  /** Other runs have the workers while this one counts the verdicts that it reuses. */
  boolean admits(WorkerState agent, long nowMillis) {
    return !run.isCounting() && roster.admits(agent, nowMillis);
  }

  int trialsLeft() {
    return run.remaining() + needed.bulkOfRechecks();
  }

  /**
   * Once it is half done, what is left counts for as long as it will take its part of the team. It
   * stays well below what an equal run needs.
   */
  double trialsAtItsPace() {
    return isHalfDone()
        ? Math.min(0.75 * firstRemaining, run.remaining() / share.ofTeam())
            + needed.bulkOfRechecks()
        : trialsLeft();
  }

  boolean isHalfDone() {
    return run.remaining() <= firstRemaining / 2;
  }

  /** The CPU time that it needed when it came. An election makes no large run a small one. */
  double wholeMillis() {
    return cost.millis()
        * ((isInherited ? plan.seeds().size() : firstRemaining) + needed.bulkOfRechecks());
  }

  /** What a new runner costs it. */
  double startMillis() {
    return pace.start().orElse(fleet.start()).millisBeside(cost.millis());
  }

  void costs(TrialCosts.Cost latest) {
    cost = latest;
    isTimed = latest.isTimed() || probeMillis > 0;
  }

  /** Whether its cost is more than a guess from its number of events. */
  boolean isTimed() {
    return isTimed;
  }

  /**
   * Whether a worker that serves it stays, whatever else has come. In a fleet of a few workers, one
   * that leaves may leave the run with no core for minutes. So there a small run keeps them all,
   * and any other keeps its last if that can end it within a turn. Cold trials do not tell, and the
   * worker has just paid for their runners.
   */
  boolean keepsItsWorkers(long nowMillis) {
    if (!fleet.mustered(nowMillis) && isHungry()) {
      // A new leader cannot divide the fleet before it has heard from all of it.
      return true;
    }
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
    return cost.millis() * (isLooping() ? 1 : Math.max(1, run.remaining() + needed.rechecksLeft()));
  }

  /** Whether it could use any number of workers. */
  boolean isHungry() {
    return !drained() && !mayLoop() && !run.isCounting();
  }

  /** Epoch millis. A large jar's upload does not cost its run its place. */
  long submittedAtMillis() {
    return plan.acceptedAtMillis() - Math.min(plan.uploadMillis(), MOST_UPLOAD_MILLIS);
  }

  boolean isLooping() {
    return loops.loops(heldTrials());
  }

  boolean mayLoop() {
    return loops.mayLoop(heldTrials());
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
    double freshMillis =
        servingSlots == 0
            ? freshMillis()
            : Math.max(freshMillis(), share.workMillis(freshLeft()) / servingSlots);
    return share.hasOtherThan(agent)
        && heldTrials() > 0
        && ownMillis > freshMillis + share.quickSlowness() * millis + TAIL_SLACK_MILLIS;
  }

  void avoidEarlierLeases() {
    needed.fresh.avoidEarlierLeases();
    pace.inherited();
    isInherited = true;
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
    return needed.fresh.left() + needed.bulkOfRechecks();
  }

  boolean drained() {
    return freshLeft() == 0;
  }

  Command.Milestones milestones() {
    return new Command.Milestones(plan.number(), leasedAtMillis, begunAtMillis, drainedAtMillis);
  }
}
