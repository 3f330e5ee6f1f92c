package com.example.generated;

import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Holds each row until its own time. Any timer releases all that the watermark has passed. */
final class Drain<K> extends KeyedProcessFunction<K, Item, Item> {
  private static final long serialVersionUID = 1;

  @Override
  public void processElement(Item row, Context context, Collector<Item> out) throws Exception {
    new Held(getRuntimeContext()).until(context.timestamp(), row, context.timerService());
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<Item> out) throws Exception {
    new Held(getRuntimeContext())
        .releaseUpTo(context.timerService().currentWatermark())
        .forEach(out::collect);
  }
}
