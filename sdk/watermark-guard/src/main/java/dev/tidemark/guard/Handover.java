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
  private static final int WATERMARK = 0;
  private static final int REFUTATIONS = 1;

  private final GlobalAggregateManager master;
  private final String name;
  private final long saved;
  private final long[] first;

  /** Call it at each start, with the highest watermark of the snapshot, or the minimum. */
  Handover(GlobalAggregateManager master, OperatorID guard, long saved) throws IOException {
    this.master = master;
    this.name = "tidemark.guard." + guard;
    this.saved = saved;
    first = master.updateGlobalAggregate(name, new long[] {saved, 0}, new KeepFirst());
  }

  /** Whether the saved watermark is still that of an earlier deployment. */
  boolean inDoubt() {
    return first[WATERMARK] == saved;
  }

  boolean wasRefuted() {
    return inDoubt() && first[REFUTATIONS] > 0;
  }

  void refute() throws IOException {
    master.updateGlobalAggregate(name, new long[] {saved, 1}, new KeepFirst());
  }

  private static final class KeepFirst implements AggregateFunction<long[], long[], long[]> {
    private static final long serialVersionUID = 1;

    @Override
    public long[] createAccumulator() {
      return new long[0];
    }

    @Override
    public long[] add(long[] told, long[] known) {
      return known.length == 0 ? told : merge(known, told);
    }

    @Override
    public long[] merge(long[] earlier, long[] later) {
      return new long[] {earlier[WATERMARK], earlier[REFUTATIONS] + later[REFUTATIONS]};
    }

    @Override
    public long[] getResult(long[] known) {
      return known;
    }
  }
}
