package dev.tidemark.flink.task;

import dev.tidemark.flink.chain.ForwardingOutput;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.plan.JobPlan;
import dev.tidemark.sim.spi.TaskHost;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.util.OutputTag;

/**
 * Empties a task's buffers before a watermark assigner as often as the job's own checkpoints would.
 * Between a trial's checkpoints the assigner would go idle, and their records turn late. It also
 * empties them, and the job's own, before a trial ends an endless job.
 */
final class PeriodicFlush {
  private final TaskHost host;
  private final JobPlan job;
  private final SimulatedTimers.Caller caller;
  private final List<AbstractStreamOperator<?>> buffers = new ArrayList<>();
  private final List<AbstractStreamOperator<?>> own = new ArrayList<>();
  private boolean scheduled;

  PeriodicFlush(TaskHost host, JobPlan job, SimulatedTimers.Caller caller) {
    this.host = host;
    this.job = job;
    this.caller = caller;
  }

  /** Call it before the operators open. */
  void attach(StreamTask<?, ?> flink) {
    for (AbstractStreamOperator<?> operator : Internals.operatorsOf(flink)) {
      int node = operator.getOperatorConfig().getVertexID();
      if (job.buffers().beforeAssigners().contains(node)) {
        buffers.add(operator);
      }
      if (job.buffers().own().contains(node)) {
        own.add(operator);
      }
      if (job.isEndless() && (buffers.contains(operator) || own.contains(operator))) {
        Internals.wrapOutput(operator, output -> new BeforeTheEnd<>(output, operator));
      }
    }
  }

  /** Timers may have filled the buffers again since the final watermark. */
  TaskHost.Action before(TaskHost.Action end) {
    return () -> {
      own.forEach(FlushBeforeIdle::flush);
      end.run();
    };
  }

  /** The task may have read records. */
  void stepped() {
    if (!scheduled && !buffers.isEmpty()) {
      scheduled = true;
      host.schedule(
          job.own().recovery().checkpointPeriodMillis().orElseThrow(),
          () -> caller.call(this::flush));
    }
  }

  private void flush() {
    scheduled = false;
    if (!host.inputEnded()) {
      buffers.forEach(FlushBeforeIdle::flush);
    }
  }

  /** The simulator remembers dead tasks, which must not keep their operators alive. */
  void forget() {
    buffers.clear();
    own.clear();
  }

  /** Only a trial ends an endless job's time. In production another checkpoint would come. */
  private record BeforeTheEnd<T>(
      @Override Output<StreamRecord<T>> wrapped, AbstractStreamOperator<?> buffer)
      implements ForwardingOutput<T> {
    @Override
    public void emitWatermark(Watermark mark) {
      if (mark.equals(Watermark.MAX_WATERMARK)) {
        FlushBeforeIdle.flush(buffer);
      }
      wrapped.emitWatermark(mark);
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
