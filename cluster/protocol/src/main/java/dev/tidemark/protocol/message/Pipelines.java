package dev.tidemark.protocol.message;

import java.util.List;

/**
 * Every pipeline, in order of name.
 *
 * @param latest the newest run of its newest commit on the main branch. A commit is as old as its
 *     first run
 * @param deployed for those that have a deployed commit
 * @param turnedRed the first commit that has failed since the last green one, for those that have
 *     one
 * @param deployedRuns a run of each deployed commit
 */
public record Pipelines(
    List<RunPage.Summary> latest,
    List<Deployment> deployed,
    List<RunPage.Summary> turnedRed,
    List<RunPage.Summary> deployedRuns) {
  public Pipelines {
    // A coordinator of 0.8.0 sends neither.
    turnedRed = turnedRed == null ? List.of() : turnedRed;
    deployedRuns = deployedRuns == null ? List.of() : deployedRuns;
  }
}
