package dev.tidemark.protocol.message;

import dev.tidemark.verdict.Account;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's offer to find the causes of failures, sent when a heartbeat's reply says that some
 * wait, and every second while it holds one. An inquest is the search for one seed's cause.
 *
 * @param holding the inquests that it has not ended; any other of its own may go to another worker
 * @param room how many more it takes
 * @param busy whether it has trials, and so takes only a seed that is the first of its kind
 */
public record InquestRequest(
    WorkerInfo worker, List<TrialId> holding, List<Ended> ended, int room, boolean busy) {
  public InquestRequest(WorkerInfo worker, List<TrialId> holding, List<Ended> ended, int room) {
    this(worker, holding, ended, room, false);
  }

  /** Without an account, the seed cannot be explained, and is not tried again. */
  public record Ended(TrialId id, @Nullable Account account) {}

  /** A failure to explain. An execution that differs from the saved verdict goes in a report. */
  public record Inquest(String commit, Verdict saved) {
    public TrialId id() {
      return new TrialId(commit, saved.seed());
    }
  }

  /** Sent once the request's accounts are saved. */
  public record Reply(List<Inquest> inquests) {}
}
