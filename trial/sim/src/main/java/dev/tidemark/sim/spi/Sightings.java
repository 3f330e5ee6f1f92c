package dev.tidemark.sim.spi;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an engine has seen of its job so far that may call for another execution.
 *
 * @param gap why the lineage that it gave to records may not be theirs. An engine that infers
 *     lineage may learn this only from the end of the input, after findings that rest on it.
 * @param mayAddUp the keyed functions before a stage that have left a record without a row of its
 *     own, by their ids
 * @param mayFlushSums those of them that have emitted a row from a timer
 * @param sums what the operators did that it was told to take for {@link Instructions#addedUp}
 * @param whyRowsMayWait why a job that has run to its end would yet have emitted rows in production
 * @param timersLeft the timers that only a longer span could test
 * @param anyTimeToLive whether {@link Instructions#lastingState} would change anything
 * @param tooShortMillis the longest time to live, or an operator's longest timer, that is shorter
 *     than the spec trusts, or 0
 * @param noRowAdded the outputs to whose tables some statement added no row
 */
public record Sightings(
    @Nullable LineageGap gap,
    Set<String> mayAddUp,
    Set<String> mayFlushSums,
    SumsSeen sums,
    @Nullable String whyRowsMayWait,
    TimersLeft timersLeft,
    boolean anyTimeToLive,
    long tooShortMillis,
    Set<String> noRowAdded) {
  public static final Sightings NONE =
      new Sightings(
          null,
          Set.of(),
          Set.of(),
          new SumsSeen(false, false, false),
          null,
          TimersLeft.NONE,
          false,
          0,
          Set.of());
}
