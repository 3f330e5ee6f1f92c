package com.example.generated;

import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Drops a trade that was sent before. With {@code last-only} it remembers a single id. */
@SuppressWarnings("NullAway.Init")
final class FirstOfEachId<K> extends KeyedProcessFunction<K, Item, Item> {
  private static final long serialVersionUID = 1;

  private final Terms terms;
  private transient MapState<Long, Boolean> seen;

  FirstOfEachId(Terms terms) {
    this.terms = terms;
  }

  @Override
  public void open(OpenContext context) {
    seen =
        getRuntimeContext()
            .getMapState(new MapStateDescriptor<>("seen", Types.LONG, Types.BOOLEAN));
  }

  @Override
  public void processElement(Item trade, Context context, Collector<Item> out) throws Exception {
    if (!seen.contains(trade.id)) {
      if (terms.has("last-only")) {
        seen.clear();
      }
      seen.put(trade.id, true);
      out.collect(trade);
    }
  }
}
