package com.example.generated;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Emits a key's total after each trade. With {@code reset}, a trade that finds no timer sets one,
 * which puts the quantity back to zero, and with {@code announced} emits that.
 */
@SuppressWarnings("NullAway.Init")
final class RunningTotal<K> extends KeyedProcessFunction<K, Item, Item> {
  private static final long serialVersionUID = 1;

  private final Terms terms;
  private transient ValueState<Item> state;
  private transient Map<K, Item> neverSaved;

  RunningTotal(Terms terms) {
    this.terms = terms;
  }

  @Override
  public void open(OpenContext context) {
    state = getRuntimeContext().getState(new ValueStateDescriptor<>("total", Item.class));
    neverSaved = new HashMap<>();
  }

  @Override
  public void processElement(Item trade, Context context, Collector<Item> out) throws IOException {
    Item before = terms.has("unsaved") ? neverSaved.get(context.getCurrentKey()) : state.value();
    Item total = (before == null ? trade.blank() : before).add(trade);
    if (terms.has("reset") && !total.timed) {
      total.timed = true;
      context.timerService().registerEventTimeTimer(trade.ts + terms.number("reset"));
    }
    if (terms.has("unsaved")) {
      neverSaved.put(context.getCurrentKey(), total);
    } else {
      state.update(total);
    }
    out.collect(total.copy());
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<Item> out) throws IOException {
    Item total = state.value();
    total.timed = false;
    total.qty = 0;
    state.update(total);
    if (terms.has("announced")) {
      out.collect(total.copy());
    }
  }
}
