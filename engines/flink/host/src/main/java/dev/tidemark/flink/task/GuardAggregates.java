package dev.tidemark.flink.task;

import dev.tidemark.sim.spi.TaskHost;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.runtime.taskexecutor.GlobalAggregateManager;

/** What {@code WatermarkGuard} leaves with the job's master. Each new master begins empty. */
public final class GuardAggregates {
  private record Key(int master, String name) {}

  private final Map<Key, Object> accumulators = new HashMap<>();

  GlobalAggregateManager seenBy(TaskHost host) {
    return new GlobalAggregateManager() {
      @Override
      @SuppressWarnings("unchecked")
      public <I, A, O> O updateGlobalAggregate(
          String name, Object value, AggregateFunction<I, A, O> function) {
        if (!name.startsWith("tidemark.guard.")) {
          throw AbsentCluster.absent("global aggregates");
        }
        Key key = new Key(host.coordinatorRestarts(), name);
        A sum =
            function.add(
                (I) value, (A) accumulators.getOrDefault(key, function.createAccumulator()));
        accumulators.put(key, sum);
        return function.getResult(sum);
      }
    };
  }
}
