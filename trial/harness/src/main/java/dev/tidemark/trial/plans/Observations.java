package dev.tidemark.trial.plans;

import dev.tidemark.oracle.fine.TimeCopies;
import dev.tidemark.sim.spi.Sightings;
import dev.tidemark.spec.faults.Fault;
import dev.tidemark.taps.Headway;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.workload.code.TooManyRowsException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What came of one {@link Plan}.
 *
 * @param verdict the trial's, if no other execution follows
 * @param durationLeftMillis the longest of the contract's that only a longer span could test, or 0
 * @param found every finding, also those that a gap in lineage has withdrawn
 * @param mayBeMisnamed whether an oracle with hindsight could say more, or say it in truer words
 * @param keptResends by their originals, the resends that came first, if anything was found
 * @param wholeTrace the trace's digest, if the simulation came to an ending of its own, undisturbed
 * @param planned the faults that were to strike
 * @param timeline what happened, of which the verdict of a pass keeps nothing
 * @param copies null unless the plan has them watched
 * @param hindrance what kept it from testing its span
 */
public record Observations(
    Verdict verdict,
    Sightings sightings,
    long durationLeftMillis,
    List<Finding> found,
    boolean mayBeMisnamed,
    Map<Long, Long> keptResends,
    @Nullable String wholeTrace,
    List<Fault> planned,
    List<Happening> timeline,
    @Nullable TimeCopies copies,
    Hindrance hindrance) {

  public enum Hindrance {
    NONE,
    /** Some operator's watermark stood still until the input ended, with timers waiting. */
    STANDSTILL,
    /** It had more steps or rows than it may, and fewer events would have fewer. */
    TOO_LARGE,
    /** One turn did not end. */
    LOOP;

    public static Hindrance of(Throwable thrown) {
      if (thrown instanceof Headway.Overrun overrun) {
        return overrun.isEndless() ? LOOP : TOO_LARGE;
      }
      return thrown instanceof TooManyRowsException ? TOO_LARGE : NONE;
    }
  }

  public Observations with(Verdict other) {
    return new Observations(
        other,
        sightings,
        durationLeftMillis,
        found,
        mayBeMisnamed,
        keptResends,
        wholeTrace,
        planned,
        timeline,
        copies,
        hindrance);
  }

  /** The longest timer or duration that only a longer span could test, or 0. */
  long leftMillis() {
    return Math.max(sightings.timersLeft().longestMillis(), durationLeftMillis);
  }

  public boolean divergeFrom(Observations other) {
    return wholeTrace != null && other.wholeTrace != null && !wholeTrace.equals(other.wholeTrace);
  }
}
