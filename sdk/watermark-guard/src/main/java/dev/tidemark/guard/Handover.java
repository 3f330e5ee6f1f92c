package dev.tidemark.guard;

import java.io.IOException;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.runtime.taskexecutor.GlobalAggregateManager;

/**
 * The watermark that a deployment began with, and whether its records have refuted it. The job's
 * master keeps both, so they outlive a failover and no deployment, whatever the job's id is.
 */
final class Handover {
  private static final String PREFIX = "tidemark.guard.";

  /** One for all guards: one that follows a window sees too few records to find out by itself. */
  private static final String REFUTED = PREFIX + "refuted";

  private final GlobalAggregateManager master;
  private final long saved;
  private final long first;

  /** Call it at each start, with the highest watermark of the snapshot, or the minimum. */
  Handover(GlobalAggregateManager master, OperatorID guard, long saved) throws IOException {
    this.master = master;
    this.saved = saved;
    first = keepFirst(PREFIX + guard, saved)[0];
  }

  /** Whether the saved watermark is still that of an earlier deployment. */
  boolean inDoubt() {
    return first == saved;
  }

  boolean wasRefuted() throws IOException {
    return inDoubt() && keepFirst(REFUTED).length > 0;
  }

  void refute() throws IOException {
    keepFirst(REFUTED, saved);
  }

  /** The first watermark that the master was told under this name, if any. */
  private long[] keepFirst(String name, long... told) throws IOException {
    return master.updateGlobalAggregate(name, told, new KeepFirst());
  }

  private static final class KeepFirst implements AggregateFunction<long[], long[], long[]> {
    private static final long serialVersionUID = 1;

    @Override
    public long[] createAccumulator() {
      return new long[0];
    }

    @Override
    public long[] add(long[] told, long[] known) {
      return merge(known, told);
    }

    @Override
    public long[] merge(long[] earlier, long[] later) {
      return earlier.length == 0 ? later : earlier;
    }

    @Override
    public long[] getResult(long[] known) {
      return known;
    }
  }
}
