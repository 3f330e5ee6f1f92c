package dev.tidemark.flink.lineage;

import dev.tidemark.flink.chain.ForwardingOutput;
import dev.tidemark.flink.doubt.Sums;
import dev.tidemark.flink.internals.Internals;
import dev.tidemark.flink.internals.KeyedInternals;
import dev.tidemark.taps.StageTap;
import dev.tidemark.taps.Step;
import java.util.function.LongSupplier;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.Output;
import org.apache.flink.streaming.api.operators.co.IntervalJoinOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.runtime.operators.windowing.WindowOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/**
 * Reports the steps of the one operator in a task that stands for a stage of the contract. Flink
 * asks for a record's key once, just before the operator gets it, so that is when it arrives.
 */
public final class StageProbe {
  private static final int COUNT_BITS = 24;

  private final AbstractStreamOperator<?> operator;
  private final int stage;
  private final Register register;
  private final StageTap tap;
  private final KeyNumbers keys;
  private final boolean byClock;
  private @Nullable LongSupplier firingWindow;

  /** The time of the timer that a window is called for, or the lowest while it takes a record. */
  long windowTimer = Long.MIN_VALUE;

  /** The number of the key that a record, a firing or a timer had last. */
  long key;

  private StageProbe(
      AbstractStreamOperator<?> operator, int stage, Register register, StageTap tap) {
    this.operator = operator;
    this.stage = stage;
    this.register = register;
    this.tap = tap;
    byClock =
        operator instanceof WindowOperator<?, ?, ?, ?, ?> window
            && !window.getWindowAssigner().isEventTime();
    keys =
        new KeyNumbers(
            () ->
                operator
                    .getOperatorConfig()
                    .getStateKeySerializer(operator.getUserCodeClassloader()));
  }

  /**
   * Call it once the task has made its operators, and before it opens them.
   *
   * @param partnerInput Flink's number for the input of a join's partners
   * @param granted whether the trial may give an operator the watermark that it has lost
   */
  public static void attach(
      StreamTask<?, ?> task,
      int node,
      int stage,
      int partnerInput,
      boolean granted,
      Register register,
      StageTap tap) {
    if (partnerInput > 0) {
      tap.takesPartnersFrom(partnerInput - 1);
    }
    for (AbstractStreamOperator<?> operator : Internals.operatorsOf(task)) {
      if (operator.getOperatorConfig().getVertexID() == node) {
        if (granted && operator instanceof IntervalJoinOperator<?, ?, ?, ?>) {
          tap.mayRegainItsWatermark();
        }
        StageProbe probe = new StageProbe(operator, stage, register, tap);
        register.probe = probe;
        KeyedInternals.wrapKeySelectors(
            operator,
            (selector, input) ->
                probe.reporting(
                    selector, input == partnerInput ? Step.PARTNER_ARRIVED : Step.ARRIVED));
        Internals.wrapOutput(operator, output -> new Emissions<>(output, probe));
      }
    }
  }

  private KeySelector<Object, Object> reporting(KeySelector<Object, Object> selector, Step step) {
    return record -> {
      Object selected = selector.getKey(record);
      arrived(step, selected);
      return selected;
    };
  }

  /** An operator with asynchronous state has taken its selectors before they could be wrapped. */
  void arrivedAt(int node, Object selected) {
    if (operator.getOperatorConfig().getVertexID() == node) {
      arrived(register.fromPartner() ? Step.PARTNER_ARRIVED : Step.ARRIVED, selected);
    }
  }

  private void arrived(Step step, Object selected) {
    windowTimer = Long.MIN_VALUE;
    key = keys.of(selected);
    if (register.lineage() == 0) {
      register.set(madeUp(key, register.timestamp()), register.timestamp(), register.fromPartner());
    }
    if (Sums.isName(register.lineage())) {
      for (long added : register.doubts().sums().recordsOf(register.lineage())) {
        tap.stepped(stage, step, added, arrivalTime(), key, null);
      }
    } else {
      tap.stepped(stage, step, register.lineage(), arrivalTime(), key, null);
    }
  }

  private long arrivalTime() {
    return byClock
        ? operator.getProcessingTimeService().getCurrentProcessingTime()
        : register.timestamp();
  }

  void fired(long lineage) {
    if (firingWindow == null) {
      firingWindow = KeyedInternals.firingWindowOf(operator);
    }
    key = keys.of(operator.getCurrentKey());
    long stamp = firingWindow.getAsLong();
    if (windowTimer > stamp && !byClock) {
      tap.stepped(stage, Step.TIMER, 0, windowTimer, key, null);
    }
    tap.stepped(stage, Step.FIRED, lineage, stamp, key, null);
  }

  /**
   * A lineage of no event, for a record whose events are unknown. With 0 a window could drop the
   * record, or count it twice, and its sum would not show that.
   */
  private static long madeUp(long key, long time) {
    long hash = (key * 0x9E3779B97F4A7C15L + time) * 0xBF58476D1CE4E5B9L;
    return (hash >>> COUNT_BITS | 1) << COUNT_BITS;
  }

  /** Returns a lineage for what the timer emits. */
  long timerFired(long time) {
    key = keys.of(operator.getCurrentKey());
    if (time != Long.MAX_VALUE) {
      tap.stepped(stage, Step.TIMER, 0, time, key, null);
    }
    return madeUp(key, time);
  }

  /** The operator's tracer wraps this, so the register holds the emitted record's lineage. */
  private record Emissions<T>(@Override Output<StreamRecord<T>> wrapped, StageProbe probe)
      implements ForwardingOutput<T> {

    @Override
    public void collect(StreamRecord<T> record) {
      report(Step.EMITTED, record);
      wrapped.collect(record);
    }

    @Override
    public <X> void collect(OutputTag<X> tag, StreamRecord<X> record) {
      report(Step.EMITTED_ASIDE, record);
      wrapped.collect(tag, record);
    }

    @Override
    public void emitWatermark(Watermark mark) {
      probe.tap.stepped(probe.stage, Step.PASSED, 0, mark.getTimestamp(), 0, null);
      wrapped.emitWatermark(mark);
    }

    private void report(Step step, StreamRecord<?> record) {
      probe.tap.stepped(
          probe.stage,
          step,
          probe.register.lineage(),
          record.getTimestamp(),
          probe.key,
          record.getValue());
    }
  }
}
