package dev.tidemark.protocol.message;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What teams and pipelines took of the fleet, and how long they waited.
 *
 * @param sinceMillis runs that were accepted from then on are counted
 * @param cut whether there were too many runs to count all that were asked for
 * @param teams the largest first, and likewise the pipelines
 */
public record Usage(long sinceMillis, boolean cut, List<Line> teams, List<Line> pipelines) {
  /**
   * @param pipeline null in a team's line
   * @param shared the runs that took another commit's verdicts
   * @param trialMillis the time that their saved trials had a core
   * @param toFirstTrial from a run's acceptance until a worker got its first trial
   * @param toVerdict from the start of a run's upload
   */
  public record Line(
      String team,
      @Nullable String pipeline,
      int runs,
      int shared,
      long trialMillis,
      @Nullable Wait toFirstTrial,
      @Nullable Wait toVerdict) {}

  public record Wait(long medianMillis, long p95Millis) {}
}
