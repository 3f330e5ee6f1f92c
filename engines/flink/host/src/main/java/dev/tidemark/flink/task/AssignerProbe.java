package dev.tidemark.flink.task;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.chain.ForwardingOutput;
import dev.tidemark.flink.internals.Internals;
import java.util.List;
import java.util.Set;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.operators.SourceOperator;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.runtime.operators.TimestampsAndWatermarksOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.util.OutputTag;

/** Reports the records that a task's watermark assigner passes on, which are all that it takes. */
record AssignerProbe<T>(@Override Output<StreamRecord<T>> wrapped, RunningTask task)
    implements ForwardingOutput<T> {
  /**
   * Does nothing unless something may drop records before the assigner. Call it before they open.
   */
  static void attach(StreamTask<?, ?> flink, Set<Integer> timekeepers, RunningTask task) {
    List<AbstractStreamOperator<?>> chain = Internals.operatorsOf(flink);
    List<AbstractStreamOperator<?>> assigners =
        chain.stream()
            .filter(TimestampsAndWatermarksOperator.class::isInstance)
            .filter(each -> timekeepers.contains(each.getOperatorConfig().getVertexID()))
            .toList();
    if (!assigners.isEmpty() && !(chain.get(0) instanceof SourceOperator<?, ?>)) {
      task.doubts().sums().noteLaterAssigner();
    }
    if (assigners.size() == 1
        && chain.subList(0, chain.indexOf(assigners.get(0))).stream()
            .anyMatch(
                each ->
                    !(each instanceof SourceOperator<?, ?> || each instanceof StreamMap<?, ?>))) {
      task.host().tap().dropsBeforeItsAssigner();
      Internals.wrapOutput(assigners.get(0), output -> new AssignerProbe<>(output, task));
    }
  }

  @Override
  public void collect(StreamRecord<T> record) {
    task.host().tap().reachedAssigner(task.lineage());
    wrapped.collect(record);
  }

  @Override
  public <X> void collect(OutputTag<X> tag, StreamRecord<X> record) {
    wrapped.collect(tag, record);
  }
}
