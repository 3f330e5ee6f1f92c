package dev.tidemark.protocol.message;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sent every second. A worker that is silent for a few loses its leases.
 *
 * @param waiting trials that are leased but not begun, or finished but not acknowledged
 * @param leaving the worker takes no more trials, and has let go of those that it does not list
 */
public record Heartbeat(
    WorkerInfo worker, List<Running> running, List<TrialId> waiting, boolean leaving) {

  @JsonCreator
  public Heartbeat {}

  public Heartbeat(WorkerInfo worker, List<Running> running, List<TrialId> waiting) {
    this(worker, running, waiting, false);
  }

  /** A trial under way, and its logical progress. */
  public record Running(TrialId id, long steps) {}

  /**
   * What the leader has to say to a worker.
   *
   * @param drop the trials that nobody needs any more
   * @param setAside why the worker is set aside, if it is
   * @param upcoming the commits whose trials come next, so that their jars are worth fetching now
   * @param inquests whether failures wait for an idle worker to ask for them
   * @param keepRunners whether a run that the worker has served goes on, and so may need them again
   */
  public record Reply(
      List<TrialId> drop,
      @Nullable String setAside,
      List<String> upcoming,
      boolean inquests,
      boolean keepRunners) {

    @JsonCreator
    public Reply {}

    public Reply(
        List<TrialId> drop, @Nullable String setAside, List<String> upcoming, boolean keepRunners) {
      this(drop, setAside, upcoming, false, keepRunners);
    }

    public Reply withInquests(boolean waiting) {
      return new Reply(drop, setAside, upcoming, waiting, keepRunners);
    }
  }
}
