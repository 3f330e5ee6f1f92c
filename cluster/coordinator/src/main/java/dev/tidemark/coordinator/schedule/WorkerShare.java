package dev.tidemark.coordinator.schedule;

import java.util.HashSet;
import java.util.Set;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;

/**
 * The workers that serve one run, and how many it should have.
 *
 * <p>Each worker that joins a run pays for its jars and for compiling its classes. A run that did
 * not wait gets all of its team's workers even so. One that waited is <i>due</i> later than it
 * would end in strict order, by a share of that wait, and gets only the workers that it needs to
 * end by then; the rest go on to the next runs. So in a long queue a few runs overlap, each worker
 * stays longer with one, and they still end one after another.
 */
final class WorkerShare {
  private static final double SHARE_OF_WAIT = 0.1;

  /** More delay would gain next to nothing. */
  private static final double MOST_DELAY_STARTS = 15;

  /** With no allowance for the starts of others, every run would fall behind and take them all. */
  private static final double OVERHEAD = 1.05;

  /** Nobody joins for less work than this, until the run is overdue by as much. */
  private static final double SHORTEST_STAY_MILLIS = 16_000;

  /** A share that was full takes workers from later runs only if it is this much too small. */
  private static final double TOLERANCE = 1.25;

  /** An {@link InconclusiveQuorum} needs so many, and a recheck needs two. */
  static final int FEWEST_WORKERS = 3;

  /** Until each slot has run so many trials, their times are those of cold code. */
  private static final int COLD_TRIALS = 4;

  private final Fleet fleet;
  private final Pace pace;
  private final DoubleSupplier millisAhead;
  private final DoubleSupplier teamSlots;
  private final long queuedAtMillis;
  private final Set<WorkerState> members = new HashSet<>();
  private int slots;
  private double typicalSlowness = 1;
  private double quickSlowness = 1;
  private boolean wasFull;

  /** Other teams take workers and give them back, so runs that overlap would only all end late. */
  private boolean contested;

  /** All set when the first worker joins. */
  private boolean formed;

  private double guessedTrialMillis;
  private double delayMillis;
  private double dueAtMillis;

  /**
   * @param millisAhead how long its team's slots would take over the runs before this one
   */
  WorkerShare(
      Fleet fleet,
      Pace pace,
      DoubleSupplier millisAhead,
      DoubleSupplier teamSlots,
      long nowMillis) {
    this.teamSlots = teamSlots;
    this.fleet = fleet;
    this.pace = pace;
    this.millisAhead = millisAhead;
    queuedAtMillis = nowMillis;
  }

  void join(WorkerState agent, int freshLeft, long nowMillis) {
    if (!formed) {
      formed = true;

      guessedTrialMillis = fleet.typicalTrialMillis();
      double usefulMillis = MOST_DELAY_STARTS * fleet.startMillis();
      delayMillis = Math.min(usefulMillis, SHARE_OF_WAIT * (nowMillis - queuedAtMillis));
      double inTurnMillis =
          millisAhead.getAsDouble() + workMillis(freshLeft) / teamSlots.getAsDouble();
      dueAtMillis = nowMillis + OVERHEAD * inTurnMillis + fleet.startMillis() + delayMillis;
    }
    if (members.add(agent)) {
      slots += agent.info.slots();
      wasFull |= slots >= slotsNeeded(freshLeft, nowMillis);
    }
  }

  void keepOnly(Predicate<WorkerState> able) {
    contested |= teamSlots.getAsDouble() < fleet.slots();
    if (!formed) {
      return;
    }
    members.removeIf(agent -> !fleet.has(agent) || !able.test(agent));
    slots = members.stream().mapToInt(agent -> agent.info.slots()).sum();
    double[] slowness = members.stream().mapToDouble(agent -> agent.slowness).sorted().toArray();
    typicalSlowness = slowness.length == 0 ? 1 : slowness[slowness.length / 2];
    quickSlowness = slowness.length == 0 ? 1 : slowness[slowness.length / 4];
  }

  boolean isContested() {
    return contested;
  }

  /** The median over its workers. */
  double typicalSlowness() {
    return typicalSlowness;
  }

  /** A quarter of its workers are no slower. */
  double quickSlowness() {
    return quickSlowness;
  }

  /** Whether the worker should serve this run before those behind it. */
  boolean wants(WorkerState agent, int freshLeft, long nowMillis) {
    return contested
        || delayMillis <= fleet.startMillis()
        || members.size() < FEWEST_WORKERS
        || members.contains(agent)
        || slots * (wasFull ? TOLERANCE : 1) < slotsNeeded(freshLeft, nowMillis)
        || nowMillis > dueAtMillis + SHORTEST_STAY_MILLIS;
  }

  private double slotsNeeded(int freshLeft, long nowMillis) {
    double stayMillis = dueAtMillis - nowMillis - fleet.startMillis();
    return workMillis(freshLeft) / Math.max(SHORTEST_STAY_MILLIS, stayMillis);
  }

  /** 1 until a worker has joined. */
  double ofTeam() {
    return slots == 0 ? 1 : Math.min(1, slots / teamSlots.getAsDouble());
  }

  boolean hasOtherThan(WorkerState agent) {
    return members.size() > (members.contains(agent) ? 1 : 0);
  }

  int slots() {
    return slots;
  }

  /** How long one slot would take over so many trials; 0 if nothing is known. */
  double workMillis(int trials) {
    return trials * (isWarm() || guessedTrialMillis == 0 ? pace.warmMillis() : guessedTrialMillis);
  }

  private boolean isWarm() {
    return pace.timedTrials() > (long) COLD_TRIALS * slots;
  }
}
