package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Trials to run, in order. A lease only saves duplicate work: any worker may report any trial.
 *
 * @param drop trials that the worker holds, of a run that has just ended
 * @param prefetch chunks that a commit, which is still being uploaded, will need first
 */
public record Lease(List<Trial> trials, List<TrialId> drop, List<String> prefetch) {

  public static Lease of(List<Trial> trials) {
    return new Lease(trials, List.of(), List.of());
  }

  /**
   * One trial to run.
   *
   * @param clean it must run in a JVM that has run no other trial
   */
  public record Trial(TrialId id, @Nullable Recheck recheck, boolean clean) {
    @JsonCreator
    public Trial {}

    public Trial(TrialId id, @Nullable Recheck recheck) {
      this(id, recheck, false);
    }
  }

  /**
   * Marks a second execution of a saved verdict, or of one that waits for a second witness.
   *
   * @param avoidProcess the runner that computed the verdict, which must not run it again
   */
  public record Recheck(
      int avoidProcess, @Nullable String traceSha256, @Nullable String outputSha256) {
    /** With no digests to hold it to, only a runner that has run nothing else is a witness. */
    public boolean wantsNewRunner() {
      return traceSha256 == null;
    }
  }
}
