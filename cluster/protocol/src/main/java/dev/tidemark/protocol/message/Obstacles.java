package dev.tidemark.protocol.message;

import dev.tidemark.verdict.RestoreCells;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that keeps a run which has ended from passing. It passes if and only if there is nothing.
 *
 * @param failedRuns the runs whose failures count against it, itself first if it has any
 * @param doubt why it would not pass even if no trial had a finding
 */
public record Obstacles(List<FailedRun> failedRuns, @Nullable String doubt) {
  /**
   * A run, ended or not, that has counted a failure.
   *
   * @param afterAnotherRelease whether it tested an upgrade that the run in question does not
   */
  public record FailedRun(String run, boolean afterAnotherRelease) {
    /** Whether a failure of that run counts, given its trial's coverage. */
    public boolean counts(Collection<String> cells) {
      return !afterAnotherRelease || cells.contains(RestoreCells.WITHOUT_PREVIOUS);
    }
  }

  public RunStatus.Result outcome() {
    if (!failedRuns.isEmpty()) {
      return RunStatus.Result.FAIL;
    }
    return doubt == null ? RunStatus.Result.PASS : RunStatus.Result.INCONCLUSIVE;
  }
}
