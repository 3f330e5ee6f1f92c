package dev.tidemark.flink.network;

import dev.tidemark.flink.chain.ForwardingOutput;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.plan.StagePlan;
import dev.tidemark.taps.StageTap;
import dev.tidemark.taps.WatermarkDuty;
import java.util.List;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.apache.flink.util.OutputTag;

/**
 * Reports the watermarks of a chain that ends in its sinks, as a {@link ParcelWriter} does for one
 * that sends them to other tasks.
 *
 * @param makesWatermarks false if the chain is only ever idle because its inputs are
 */
public record ChainEnd<T>(
    @Override Output<StreamRecord<T>> wrapped, StageTap tap, boolean makesWatermarks)
    implements ForwardingOutput<T> {
  /** Call it once the task has made its operators, and before it opens them. */
  public static void attach(StreamTask<?, ?> task, StagePlan stage, StageTap tap) {
    List<AbstractStreamOperator<?>> chain = Internals.operatorsOf(task);
    if (stage.outputs().isEmpty() && !chain.isEmpty() && stage.watermarks() != WatermarkDuty.NONE) {
      boolean makes = stage.inputs().isEmpty() || stage.assigns();
      Internals.wrapOutput(
          chain.get(chain.size() - 1), output -> new ChainEnd<>(output, tap, makes));
    }
  }

  @Override
  public void emitWatermark(Watermark mark) {
    tap.watermarkOut(mark.getTimestamp());
    wrapped.emitWatermark(mark);
  }

  @Override
  public void emitWatermarkStatus(WatermarkStatus status) {
    if (makesWatermarks) {
      tap.idleOut(status.isIdle());
    }
    wrapped.emitWatermarkStatus(status);
  }

  @Override
  public void collect(StreamRecord<T> record) {
    wrapped.collect(record);
  }

  @Override
  public <X> void collect(OutputTag<X> tag, StreamRecord<X> record) {
    wrapped.collect(tag, record);
  }
}
