package dev.tidemark.flink.lineage;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.doubt.TracedOperator;
import dev.tidemark.flink.internals.GuardInternals;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.retrace.Retracing;
import dev.tidemark.taps.StageTap;
import dev.tidemark.taps.Stretch;
import java.util.Map;
import org.apache.flink.metrics.Counter;
import org.apache.flink.streaming.api.graph.StreamConfig;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.runtime.tasks.StreamTask;

/** Puts a tracer on a task's unkeyed functions. A keyed one gets its own with its state. */
public final class UnkeyedOperators {
  private UnkeyedOperators() {}

  /** Call it once the task has made its operators, and before it opens them. */
  public static void trace(StreamTask<?, ?> task, Map<Integer, Tracing> rules, Register register) {
    StageTap tap = RunningTask.current().host().tap();
    for (AbstractStreamOperator<?> operator : Internals.operatorsOf(task)) {
      register.doubts().retracing().attach(task, operator, new InTask(RunningTask.current()));
      GuardInternals.markHeldRecords(
          operator,
          register::lineage,
          (lineage, time) -> {
            Runnable resume = register.keep();
            register.set(lineage, time, false);
            tap.releasing(true);
            return () -> {
              tap.releasing(false);
              resume.run();
            };
          });
      StreamConfig config = operator.getOperatorConfig();
      Tracing rule = rules.get(config.getVertexID());
      if (rule == Tracing.PARTIALS) {
        TwoPhaseWindow.traceFirstPhase(operator, register);
      } else if (rule == Tracing.WINDOW_OF_PARTIALS) {
        TwoPhaseWindow.traceSecondPhase(operator, register);
      } else if (rule == Tracing.UNKEYED
          || rule == Tracing.UNKEYED_BEFORE_STAGE
          || rule == Tracing.UNKEYED_VALUES) {
        TracedOperator traced = TracedOperator.of(config);
        Counter records = operator.getMetricGroup().getIOMetricGroup().getNumRecordsInCounter();
        if (rule == Tracing.UNKEYED_BEFORE_STAGE) {
          register.doubts().liesBeforeStage(traced);
        }
        Tracer tracer =
            rule != Tracing.UNKEYED_VALUES
                ? new UnkeyedTracer(register, traced, records)
                : rule.newTracer(register, traced);
        Internals.wrapOutput(operator, output -> new TracingOutput<>(output, tracer));
      }
    }
  }

  private record InTask(RunningTask task) implements Retracing.InTask {
    @Override
    public long lineage() {
      return task.lineage();
    }

    @Override
    public void setLineage(long lineage) {
      task.setLineage(lineage);
    }

    @Override
    public Stretch stretch() {
      return task.host().tap().stretch();
    }
  }
}
