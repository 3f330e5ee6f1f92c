package dev.tidemark.sim;

import static dev.tidemark.sim.spi.OutsideSystem.DISK;
import static dev.tidemark.sim.spi.OutsideSystem.LOOKUPS;
import static dev.tidemark.sim.spi.OutsideSystem.READ_TABLES;
import static dev.tidemark.sim.spi.OutsideSystem.SCHEMAS;
import static dev.tidemark.sim.spi.OutsideSystem.STORE;
import static dev.tidemark.sim.spi.OutsideSystem.SUBJECTS;

import dev.tidemark.sim.random.Draws;
import dev.tidemark.sim.spi.OutsideSystem;
import dev.tidemark.spec.Assumption;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times in which an outside system refuses every call. A job may call a system seldom, so after the
 * fault each system's outage begins with the next call to it. It holds for the tasks that run then,
 * and is over for their successors, so it costs a job that gives up one restart.
 *
 * <p>A task's action takes no simulated time, however long it retries. So an outage is also used up
 * by the job's sleeps, by the patience of its clients, and a little by each refused call.
 *
 * <p>A client's own thread may report a failed send just before the task's next record, or between
 * two records. A job that heeds one of those restarts, which mends what it has swallowed of the
 * other. So each outage has only one order, and the other comes in a second outage, once a
 * checkpoint has put the first one's losses beyond repair.
 */
final class SystemOutages {
  /** A loop that never sleeps outlasts ten minutes in some thousands of calls. */
  private static final int REFUSALS_PER_MILLI = 10;

  private static final double LONGEST_SHARE = 0.7;
  private static final double BRIEF_SHARE = 0.6;
  private static final double SCHEMAS_SHARE = 0.75;
  private static final double LOOKUPS_SHARE = 0.5;

  /**
   * @param brief whether it ends early, once a client that waits by itself has given up
   * @param onMet is run when a call first finds a system away
   */
  record Outage(long millis, boolean brief, Runnable onMet) {}

  private final World world;
  private final Map<OutsideSystem, Outage> due = new EnumMap<>(OutsideSystem.class);
  private final Set<OutsideSystem> brief = EnumSet.noneOf(OutsideSystem.class);
  private LongSupplier sleptMillis = () -> 0;

  /** The store's newest outage, and whether it repeats the one before. */
  private @Nullable Outage newest;

  private boolean repeating;

  /** The store's outage that is to come again, once so many checkpoints are complete. */
  private @Nullable Outage toRepeat;

  private int repeatsAtCheckpoints;

  /** A sink that heeds the store's outage would undo what a lookup swallowed at the same time. */
  private int readTablesAtCheckpoints;

  SystemOutages(World world) {
    this.world = world;
  }

  void countSleeps(LongSupplier millis) {
    sleptMillis = millis;
  }

  /**
   * The longest outage is not the worst. A failure that the job heeds restarts it, and so mends
   * what it has swallowed just before. So many outages end as soon as one client has given up, and
   * each spares one kind of the registry's calls, and half of them the lookups.
   *
   * @return how long it lasts at most
   */
  long strike(Draws draws, Runnable onMet) {
    long longestMillis = world.spec.assume().longestOutageMillis();
    long millis = draws.chance(LONGEST_SHARE) ? longestMillis : draws.between(0, longestMillis);
    strike(
        new Outage(millis, draws.chance(BRIEF_SHARE), onMet),
        draws.chance(SCHEMAS_SHARE) ? SCHEMAS : SUBJECTS);
    if (draws.chance(LOOKUPS_SHARE) && !world.spec.assume().has(Assumption.RELIABLE_LOOKUPS)) {
      due.put(LOOKUPS, Objects.requireNonNull(due.get(STORE)));
    }
    if (!world.spec.assume().has(Assumption.RELIABLE_LOOKUPS)) {
      due.put(READ_TABLES, Objects.requireNonNull(due.get(STORE)));
      readTablesAtCheckpoints = world.checkpoints.completed() + 2;
    }
    return millis;
  }

  void strike(Outage outage, OutsideSystem ofRegistry) {
    List.of(STORE, DISK, ofRegistry).forEach(system -> due.put(system, outage));
  }

  /** The first answer in an outage is no, and brings a second outage in which it is yes. */
  boolean failureComesBetweenRecords() {
    if (!repeating && toRepeat == null) {
      toRepeat = newest;
      // A checkpoint that is under way may not cover this failure.
      repeatsAtCheckpoints = world.checkpoints.completed() + 2;
    }
    return repeating;
  }

  private @Nullable Outage takeDue(OutsideSystem system) {
    if (system == READ_TABLES && world.checkpoints.completed() < readTablesAtCheckpoints) {
      return null;
    }
    Outage outage = due.remove(system);
    if (system != STORE) {
      return outage;
    }
    if (outage != null) {
      newest = outage;
      repeating = false;
    } else if (toRepeat != null && world.checkpoints.completed() >= repeatsAtCheckpoints) {
      outage = toRepeat;
      toRepeat = null;
      repeating = true;
    }
    return outage;
  }

  Reach of(TaskRun task) {
    return new Reach(task);
  }

  private long nowMillis() {
    return world.scheduler.nowMillis() + sleptMillis.getAsLong();
  }

  /** Which systems one task can reach. */
  final class Reach {
    private final TaskRun task;
    private final Map<OutsideSystem, Long> awayUntilMillis = new EnumMap<>(OutsideSystem.class);
    private long refusals;

    private Reach(TaskRun task) {
      this.task = task;
    }

    /** A trial ends soon after its input, so no outage outlasts that. */
    boolean reaches(OutsideSystem system, long patienceMillis) {
      if (task.ended()) {
        return true;
      }
      beginIfDue(system);
      Long untilMillis = awayUntilMillis.get(system);
      if (untilMillis == null) {
        return true;
      }
      if (untilMillis - nowMillis() <= patienceMillis) {
        awayUntilMillis.remove(system);
        return true;
      }
      awayUntilMillis.put(system, untilMillis - patienceMillis - ++refusals / REFUSALS_PER_MILLI);
      if (patienceMillis > 0 && task.live() && brief.remove(system)) {
        world.job.tasks().forEach(each -> each.reach.awayUntilMillis.remove(system));
      }
      return false;
    }

    private void beginIfDue(OutsideSystem system) {
      Outage outage = task.live() && !world.job.failing() ? takeDue(system) : null;
      if (outage != null) {
        outage.onMet.run();
        world.recoveries.callMeetsAnOutage();
        long untilMillis = nowMillis() + outage.millis;
        brief.remove(system);
        if (outage.brief) {
          brief.add(system);
        }
        world.job.tasks().forEach(each -> each.reach.awayUntilMillis.put(system, untilMillis));
      }
    }
  }
}
