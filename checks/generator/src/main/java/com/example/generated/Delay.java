package com.example.generated;

import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** A mistake: each row waits for a timer. */
@SuppressWarnings("NullAway.Init")
final class Delay<K> extends KeyedProcessFunction<K, Item, Item> {
  private static final long serialVersionUID = 1;

  private final long millis;
  private transient Held rows;

  Delay(Terms terms) {
    millis = terms.number("by");
  }

  @Override
  public void open(OpenContext context) {
    rows = new Held(getRuntimeContext());
  }

  @Override
  public void processElement(Item row, Context context, Collector<Item> out) throws Exception {
    rows.until(context.timestamp() + millis, row, context.timerService());
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<Item> out) throws Exception {
    rows.release(time).forEach(out::collect);
  }
}
