package dev.tidemark.flink.task;

import dev.tidemark.flink.bind.RunningTask;
import dev.tidemark.flink.chain.ForwardingOutput;
import dev.tidemark.flink.doubt.TracedOperator;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.plan.JobPlan;
import dev.tidemark.flink.plan.Retractions;
import dev.tidemark.flink.plan.Retractions.Chosen;
import dev.tidemark.taps.OrderTap;
import dev.tidemark.taps.Place;
import java.util.Objects;
import java.util.Set;
import org.apache.flink.api.common.functions.RichFunction;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.AbstractUdfStreamOperator;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.operators.StreamFilter;
import org.apache.flink.streaming.api.operators.StreamFlatMap;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/** A keyed operator's output. The task holds each row's {@link Place} while the row passes. */
record PlacedRows<T>(
    @Override Output<StreamRecord<T>> wrapped,
    AbstractStreamOperator<?> operator,
    OrderTap.Keyed tap,
    RunningTask task)
    implements ForwardingOutput<T> {

  /** Call it once the task has made its operators, and after all else that wraps their outputs. */
  static void attach(StreamTask<?, ?> chain, RunningTask task, JobPlan job) {
    Retractions retractions = job.retractions();
    OrderTap order = task.order();
    if (order == null) {
      return;
    }
    if (retractions.allPlanned() && !order.planned()) {
      task.showOrderTo(null);
      return;
    }
    if (!job.aligned()) {
      order.mayRepeatRecords();
    }
    if (retractions.mergesSessions()) {
      order.mergesSessions();
    }
    for (AbstractStreamOperator<?> operator : Internals.operatorsOf(chain)) {
      Chosen chosen =
          retractions
              .byNode()
              .getOrDefault(operator.getOperatorConfig().getVertexID(), Chosen.NONE);
      if (chosen != Chosen.NONE && !retractions.allPlanned()) {
        Set<String> around =
            Objects.requireNonNull(
                retractions.around().get(operator.getOperatorConfig().getVertexID()));
        Internals.wrapOutput(
            operator,
            output -> new PlannedDeletes<>(output, chosen, () -> order.plannedIn(around)));
      }
      if (mayHaveKeyedState(operator)) {
        TracedOperator named = TracedOperator.of(operator.getOperatorConfig());
        OrderTap.Keyed tap = order.operator(named.id(), named.name());
        Internals.wrapOutput(operator, output -> new PlacedRows<>(output, operator, tap, task));
      }
    }
  }

  private static boolean mayHaveKeyedState(AbstractStreamOperator<?> operator) {
    boolean plain =
        (operator instanceof StreamMap
                || operator instanceof StreamFlatMap
                || operator instanceof StreamFilter)
            && !(((AbstractUdfStreamOperator<?, ?>) operator).getUserFunction()
                instanceof RichFunction);
    return !plain
        && operator.getOperatorConfig().getStateKeySerializer(operator.getUserCodeClassloader())
            != null;
  }

  @Override
  public void collect(StreamRecord<T> row) {
    Place inHand = begin(row);
    wrapped.collect(row);
    task.setPlace(inHand);
  }

  @Override
  public <X> void collect(OutputTag<X> tag, StreamRecord<X> row) {
    Place inHand = begin(row);
    wrapped.collect(tag, row);
    task.setPlace(inHand);
  }

  private @Nullable Place begin(StreamRecord<?> row) {
    Place inHand = task.place();
    // An operator that never selects a key, as the guard does not, has no keyed state.
    Object key = operator.getCurrentKey();
    if (key != null) {
      long moment = task.host().nowMillis() * 1_000_003 + row.getTimestamp();
      task.setPlace(tap.emits(key.hashCode(), moment, inHand));
    }
    return inHand;
  }
}
