package dev.tidemark.flink.task;

import dev.tidemark.flink.chain.ForwardingOutput;
import dev.tidemark.flink.internals.Internals;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.streaming.runtime.watermarkstatus.WatermarkStatus;
import org.apache.flink.util.OutputTag;

/**
 * Keeps a source from going idle while it waits for timers after its last record. If all did, the
 * final watermark would overtake the rows that it releases in tasks which still count as idle.
 */
final class AwakeAtTheEnd {
  private boolean waiting;

  /** Call it for a source's task, before its operators open. */
  void attach(StreamTask<?, ?> flink) {
    Internals.wrapSourceOutput(flink, output -> new Awake<>(output, this));
  }

  void waitBegins() {
    waiting = true;
  }

  private record Awake<T>(@Override Output<StreamRecord<T>> wrapped, AwakeAtTheEnd end)
      implements ForwardingOutput<T> {
    @Override
    public void emitWatermarkStatus(WatermarkStatus status) {
      if (!(status.isIdle() && end.waiting)) {
        wrapped.emitWatermarkStatus(status);
      }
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
}
