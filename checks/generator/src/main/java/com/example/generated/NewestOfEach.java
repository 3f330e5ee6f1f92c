package com.example.generated;

import java.util.TreeSet;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Combines a window's updates: every ten seconds by the clock, it passes the newest on. */
final class NewestOfEach<K> extends KeyedProcessFunction<K, Item, Item> {
  private static final long serialVersionUID = 1;
  private static final long PERIOD_MILLIS = 10_000;

  private MapState<Long, Item> newest() {
    return getRuntimeContext()
        .getMapState(new MapStateDescriptor<>("newest", Types.LONG, Types.POJO(Item.class)));
  }

  @Override
  public void processElement(Item row, Context context, Collector<Item> out) throws Exception {
    newest().put(row.opens, row);
    long now = context.timerService().currentProcessingTime();
    context.timerService().registerProcessingTimeTimer(now - now % PERIOD_MILLIS + PERIOD_MILLIS);
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<Item> out) throws Exception {
    TreeSet<Long> windows = new TreeSet<>();
    newest().keys().forEach(windows::add);
    for (long opens : windows) {
      out.collect(newest().get(opens));
    }
    newest().clear();
  }
}
