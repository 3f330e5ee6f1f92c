package dev.tidemark.simulation;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Receipt;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.SavedVerdict;
import dev.tidemark.verdict.Verdict;
import java.util.List;

/** Holds a history to one promise. It is told of each event before {@link Facts} notes it. */
interface Invariant {
  /** A worker has got the receipt for a result. */
  default void acknowledged(Report.Result result, Receipt.Fate fate) {}

  /** A receipt or a listing gives this as the verdict of its seed. */
  default void shownAsSaved(Pipeline pipeline, Verdict verdict) {}

  default void shown(RunStatus run, long askedAtMillis) {}

  /**
   * @param earlier what the caller had been told of the run
   */
  default void listed(RunStatus earlier, List<SavedVerdict> verdicts) {}

  default void refused(String label, Pipeline pipeline, ApiException refusal) {}

  /** The history is over, and this is what the replicas hold of an accepted run. */
  default void kept(RunStatus run, List<SavedVerdict> verdicts, Queries state) {}
}
