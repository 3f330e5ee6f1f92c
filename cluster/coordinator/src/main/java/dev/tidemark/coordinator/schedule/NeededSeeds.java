package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Saved;
import dev.tidemark.protocol.message.Lease;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The seeds that one run still needs, and which of them goes out next. A seed is <i>needed</i>
 * until it is saved and, if the run wants that, rechecked, and for as long as a failure of it waits
 * for a witness. A needed seed is fresh (never handed out), claimed by some workers, or returned
 * and waiting for another.
 */
final class NeededSeeds {
  private static final int RETURNED_LOOKED_AT = 4_096;

  /** Once is ordinary on spot machines. */
  private static final int CUTS_TO_GO_LAST = 2;

  final FreshSeeds fresh;

  private final RunQueue queue;
  private final Claims claims;
  private final Fleet fleet;
  private final BitSet saved = new BitSet();
  private final Map<Long, Saved> rechecks = new HashMap<>();
  private final Set<Long> returned = new LinkedHashSet<>();

  /** Seeds whose verdicts it did not have to run, and whose rechecks have yet to go out. */
  private final Set<Long> reused = new HashSet<>();

  /** How often a worker has left in the midst of each seed's trial. */
  private final Map<Long, Integer> cuts = new HashMap<>();

  NeededSeeds(RunQueue queue, Claims claims, Fleet fleet) {
    this.queue = queue;
    this.claims = claims;
    this.fleet = fleet;
    fresh = new FreshSeeds(queue.plan.seeds());
    queue.clean.sample.ifPresent(returned::add);
  }

  int rechecksLeft() {
    return rechecks.size();
  }

  /** A pass that came first does not outrank a failure, so even a saved seed goes out again. */
  void opened(long seed) {
    int index = queue.plan.seeds().indexOf(seed);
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
    int index = queue.plan.seeds().indexOf(seed);
    if (index < 0) {
      return;
    }
    if (!saved.get(index) && !queue.stragglers.isOut(seed)) {
      reused.add(seed);
    }
    saved.set(index);
    fresh.remove(index);
    if (row != null) {
      queue.findings.saved(row.verdict());
    }
    if (row != null && queue.run.awaitsRecheck(row)) {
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
      cuts.remove(seed);
      queue.stragglers.forget(seed);
      queue.quorum.close(seed);
    }
  }

  boolean unsaved(long seed) {
    int index = queue.plan.seeds().indexOf(seed);
    return index >= 0 && !saved.get(index);
  }

  boolean needs(long seed) {
    return unsaved(seed)
        || rechecks.containsKey(seed)
        || (queue.findings.isOpen(seed) && queue.plan.seeds().indexOf(seed) >= 0);
  }

  void claimed(WorkerState agent, long seed, int turns, long nowMillis) {
    if (needs(seed)) {
      if (isCovered(seed)) {
        returned.remove(seed);
      } else {
        returned.add(seed);
      }
      if (unsaved(seed)) {
        queue.earlyRechecks.claimed(agent, seed);
      }
      reused.remove(seed);
      queue.stragglers.handed(agent, seed, turns, nowMillis);
      fresh.remove(queue.plan.seeds().indexOf(seed));
      if (queue.hadTurn || !queue.loops.isProbe(seed)) {
        queue.join(agent, nowMillis);
      }
      queue.roster.leased(agent);
    }
  }

  /** Whether the execution of the seed that goes out now is to be a clean one. */
  boolean takesClean(WorkerState agent, long seed) {
    if (queue.findings.isUndecided(seed)) {
      return queue.findings.of(seed).wantsNewJvmOn(agent.machine());
    }
    return rechecks.containsKey(seed)
        ? awaitsClean(seed)
        : unsaved(seed) && queue.clean.beginsWith(seed, queue.earlyRechecks.wanted(seed));
  }

  boolean awaitsClean(long seed) {
    return needs(seed) && queue.clean.isOwed(seed, rechecks.get(seed));
  }

  private boolean isCovered(long seed) {
    boolean twice =
        unsaved(seed) && queue.earlyRechecks.wanted(seed) && !queue.loops.hasStalled(seed);
    int wanted = Math.max(queue.quorum.copiesWanted(seed), twice ? 2 : 1);
    return claims.landing(queue.id(seed)) || claims.copies(queue.id(seed)) >= wanted;
  }

  /** Nobody has the seed any more. */
  void unclaimed(long seed) {
    queue.stragglers.unclaimed(seed);
    if (needs(seed)) {
      returned.add(seed);
    }
  }

  void cutShort(long seed) {
    cuts.merge(seed, 1, Integer::sum);
  }

  /** It may outlast every worker, and would then take each new one from the other seeds. */
  boolean goesLast(long seed) {
    return !cuts.isEmpty() && cuts.getOrDefault(seed, 0) >= CUTS_TO_GO_LAST;
  }

  /** A returned seed or a recheck if there is one for this worker, or else a fresh seed. */
  Lease.@Nullable Trial next(WorkerState agent, long nowMillis) {
    for (long seed : queue.doubts) {
      if (returned.contains(seed)
          && !isCovered(seed)
          && queue.placement.mayTake(agent, seed, nowMillis)) {
        return queue.placement.trial(agent, seed);
      }
    }
    int lookedAt = 0;
    for (Iterator<Long> seeds = returned.iterator();
        seeds.hasNext() && lookedAt++ < RETURNED_LOOKED_AT; ) {
      long seed = seeds.next();
      if (isCovered(seed)) {
        // It comes back here if its holders let it go.
        seeds.remove();
        queue.stragglers.wentOutForAnotherRun(seed, nowMillis);
      } else if (!goesLast(seed) && queue.placement.mayTake(agent, seed, nowMillis)) {
        return queue.placement.trial(agent, seed);
      }
    }
    while (fresh.left() > 0
        && queue.quorum.trustsWithFreshSeeds(agent)
        && !queue.endsSoonerWithout(agent)) {
      long seed = takeFresh();
      if (!returned.contains(seed)) {
        if (claims.copies(queue.id(seed)) == 0) {
          return queue.placement.trial(agent, seed);
        }
        queue.stragglers.wentOutForAnotherRun(seed, nowMillis);
      }
    }
    return cuts.isEmpty()
        ? null
        : uncovered()
            .filter(seed -> goesLast(seed) && queue.placement.mayTake(agent, seed, nowMillis))
            .findFirst()
            .map(seed -> queue.placement.trial(agent, seed))
            .orElse(null);
  }

  private long takeFresh() {
    for (long seed : queue.clean.ahead.keySet()) {
      if (fresh.remove(queue.plan.seeds().indexOf(seed))) {
        return seed;
      }
    }
    return queue.plan.seeds().at(fresh.take());
  }

  boolean hasReturnedSeedFor(WorkerState agent, long nowMillis) {
    return uncovered().anyMatch(seed -> queue.placement.mayTake(agent, seed, nowMillis));
  }

  /**
   * A seed that the worker could not conclude before. That is worth only a core that would idle.
   */
  Lease.@Nullable Trial retry(WorkerState agent, long nowMillis) {
    return uncovered()
        .filter(
            seed ->
                queue.quorum.doubts(agent, seed) && queue.placement.suits(agent, seed, nowMillis))
        .findFirst()
        .map(seed -> queue.placement.trial(agent, seed))
        .orElse(null);
  }

  /** A seed whose failure waits for this worker's word. */
  Optional<Lease.Trial> toWitness(WorkerState agent, long nowMillis) {
    return uncovered()
        .filter(
            seed ->
                queue.findings.isUndecided(seed) && queue.placement.mayTake(agent, seed, nowMillis))
        .findFirst()
        .map(seed -> queue.placement.trial(agent, seed));
  }

  private Stream<Long> uncovered() {
    return returned.stream().limit(RETURNED_LOOKED_AT).filter(seed -> !isCovered(seed));
  }

  /** The seed's saved verdict, if that awaits a recheck. */
  @Nullable Saved toRecheck(long seed) {
    return rechecks.get(seed);
  }

  boolean isDue(Saved toRecheck) {
    return queue.clean.isDue(toRecheck, fresh.left());
  }

  /** A few rechecks fit in behind other runs' trials. More are work like fresh seeds. */
  int bulkOfRechecks() {
    return reused.size() > fleet.slots() ? reused.size() : 0;
  }
}
