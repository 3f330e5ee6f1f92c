package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.Lease;
import dev.tidemark.protocol.message.Report;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** When each of a run's claimed seeds went out, and which of them are worth a copy elsewhere. */
final class Stragglers {
  private static final double SLOW = 1.5;

  /**
   * A copy of a seed that has more work only begins that work again, so it waits so much longer.
   */
  private static final double SLOW_SEED = 4;

  /**
   * @param turns how many trials its slot had to run first
   * @param holder null if it was handed out for another run
   * @param cold whether the holder had yet to finish a trial of the commit
   */
  private record Handed(long atMillis, int turns, @Nullable WorkerState holder, boolean cold) {}

  /** A trial is late after so many times its expected time, and the slack. */
  record Lateness(double factor, double slackMillis, int mostCopies, boolean isForIdleCores) {
    double afterMillis(double expectedMillis) {
      return factor * expectedMillis + slackMillis;
    }
  }

  private final RunQueue queue;
  private final Claims claims;

  /** The last handing out of each claimed seed, oldest first. */
  private final Map<Long, Handed> handed = new LinkedHashMap<>();

  /** Seeds that were handed to a slow worker; some may have left it since. */
  private final Set<Long> lagging = new LinkedHashSet<>();

  Stragglers(RunQueue queue, Claims claims) {
    this.queue = queue;
    this.claims = claims;
  }

  void handed(WorkerState agent, long seed, int turns, long nowMillis) {
    handed.remove(seed);
    handed.put(seed, new Handed(nowMillis, turns, agent, !queue.roster.proven(agent)));
    if (agent.slowness > SLOW) {
      lagging.add(seed);
    }
  }

  /** It must come before the result is timed. */
  void ended(WorkerState agent, Report.Result result, long nowMillis) {
    agent.lastCommit = result.commit();
    if (result.wallMillis() <= SLOW * queue.pace.expectedMillis(result.verdict().seed())) {
      agent.onTimeAtMillis = nowMillis;
    }
  }

  void wentOutForAnotherRun(long seed, long nowMillis) {
    handed.putIfAbsent(seed, new Handed(nowMillis, 0, null, false));
  }

  boolean isOut(long seed) {
    return handed.containsKey(seed);
  }

  void unclaimed(long seed) {
    handed.remove(seed);
  }

  void forget(long seed) {
    handed.remove(seed);
    lagging.remove(seed);
  }

  /**
   * A seed that is late on another worker, counting from when its turn came, to run as well. A slow
   * worker is the last to be given one, or it would use up the copies.
   */
  Lease.@Nullable Trial late(WorkerState agent, Lateness lateness, long nowMillis) {
    Pace pace = queue.pace;
    double handicap = Math.max(1, agent.slowness / SLOW);
    for (Map.Entry<Long, Handed> each : handed.entrySet()) {
      Handed last = each.getValue();
      double ageMillis = nowMillis - last.atMillis;
      if (ageMillis < handicap * lateness.afterMillis(pace.leastExpectedMillis())) {
        break;
      }
      long seed = each.getKey();
      double coldMillis = coldMillis(seed, last, agent);
      double takenMillis = ageMillis - last.turns * pace.meanMillis() - coldMillis;
      boolean isSlowSeed = isSlowSeed(seed, last);
      boolean costsNothing =
          lateness.isForIdleCores && agent.lastCommit.equals(queue.plan.commit());
      double expectedMillis =
          pace.expectedMillis(seed) * (isSlowSeed && !costsNothing ? SLOW_SEED : 1);
      if (takenMillis >= handicap * lateness.afterMillis(expectedMillis)
          && mayCopy(agent, seed, lateness.mostCopies, nowMillis)) {
        if (last.holder != null && !isSlowSeed) {
          last.holder.overtaken(takenMillis, pace.expectedMillis(seed));
        }
        return queue.placement.trial(agent, seed);
      }
    }
    return null;
  }

  /** Whether it moves, on a worker that has since ended another trial on time. */
  private boolean isSlowSeed(long seed, Handed last) {
    return last.holder != null
        && last.holder.onTimeAtMillis > last.atMillis
        && !last.holder.stalled().contains(queue.id(seed));
  }

  /** What new runners add to the seed where it is, and would add to its copy. */
  private double coldMillis(long seed, Handed last, WorkerState taker) {
    double startMillis = queue.startMillis();
    double ofHolder =
        queue.needed.awaitsClean(seed)
            ? Math.max(CleanRechecks.COLD_MILLIS, startMillis)
            : last.cold ? startMillis : 0;
    double unheardMillis = queue.pace.timedTrials() == 0 ? queue.cost.millis() : 0;
    return ofHolder + unheardMillis + (queue.roster.proven(taker) ? 0 : startMillis);
  }

  /** A seed that is not late yet, but that this worker would finish well before its slow holder. */
  Lease.@Nullable Trial laggard(WorkerState agent, long nowMillis) {
    for (long seed : lagging) {
      Handed last = handed.get(seed);
      if (last != null && last.holder != null) {
        double millis = queue.pace.expectedMillis(seed);
        double theirsEndsAtMillis =
            last.atMillis + (last.turns + 1) * last.holder.slowness * millis;
        if (nowMillis + SLOW * agent.slowness * millis < theirsEndsAtMillis
            && mayCopy(agent, seed, 2, nowMillis)) {
          return queue.placement.trial(agent, seed);
        }
      }
    }
    return null;
  }

  private boolean mayCopy(WorkerState agent, long seed, int mostCopies, long nowMillis) {
    int most = queue.loops.hasStalled(seed) ? Math.min(2, mostCopies) : mostCopies;
    return claims.copies(queue.id(seed)) < most
        && !claims.landing(queue.id(seed))
        && !(queue.needed.goesLast(seed) && queue.needed.fresh.left() > 0)
        && queue.placement.mayTake(agent, seed, nowMillis);
  }
}
