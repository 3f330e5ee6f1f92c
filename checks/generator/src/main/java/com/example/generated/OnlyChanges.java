package com.example.generated;

import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Passes a window's row on only if its highest price has changed. */
final class OnlyChanges<K> extends KeyedProcessFunction<K, Item, Item> {
  private static final long serialVersionUID = 1;

  @Override
  public void processElement(Item row, Context context, Collector<Item> out) throws Exception {
    MapState<Long, Item> shown =
        getRuntimeContext()
            .getMapState(new MapStateDescriptor<>("shown", Types.LONG, Types.POJO(Item.class)));
    Item before = shown.get(row.opens);
    if (before == null || before.price.compareTo(row.price) != 0) {
      shown.put(row.opens, row.copy());
      out.collect(row);
    }
  }
}
