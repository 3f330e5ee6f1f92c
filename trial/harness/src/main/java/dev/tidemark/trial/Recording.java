package dev.tidemark.trial;

import dev.tidemark.determinism.hooks.JobLog;
import dev.tidemark.oracle.Judge;
import dev.tidemark.oracle.RouteListener;
import dev.tidemark.sim.spi.Hazards;
import dev.tidemark.taps.OperatorTap;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Witness;
import dev.tidemark.verdict.Happening;
import dev.tidemark.workload.Scenario;
import java.io.OutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sees more of a trial than its verdict keeps, and cannot change it. It is called on the trial's
 * thread, so it must wrap real input and output in {@code Sandbox.exempt}.
 */
public interface Recording {
  Recording NOTHING = new Recording() {};

  /** Reads what the job logs, with real clocks and files. */
  interface Log {
    void write(long atMillis, JobLog.Entry entry);

    /** What it has read was not of the execution that the verdict tells of. */
    void beginsAgain();
  }

  /** Null if nobody reads the job's log. */
  default @Nullable Log log() {
    return null;
  }

  default OutputStream trace() {
    return OutputStream.nullOutputStream();
  }

  default OutputStream outputs() {
    return OutputStream.nullOutputStream();
  }

  /**
   * Comes first, and again after {@link #forget}. The scenario may be used until {@link #ended}
   * returns.
   */
  default void began(Scenario scenario) {}

  /** The verdict tells of another execution, which is about to be shown in place of the first. */
  default void forget() {}

  /** For a benchmark to weigh. */
  default void judgedBy(Judge judge) {}

  /** They fill up as the trial goes on. */
  default void hazards(Hazards hazards) {}

  /** May put itself in front of the judge, to see all that the judge is shown. */
  default Witness around(Witness judge) {
    return judge;
  }

  default RouteListener routes() {
    return RouteListener.NOBODY;
  }

  /** Null unless the job's operators are to be watched. */
  default @Nullable OperatorTap operators() {
    return null;
  }

  /** Comes before the oracle sees the rows. */
  default void committed(Rows rows) {}

  default void aborted(Rows rows) {}

  /** Whether another job will read the rows. */
  default boolean feedsAJob() {
    return false;
  }

  default void ended(List<Happening> timeline) {}
}
