package com.example.generated;

import java.math.BigDecimal;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Once the watermark has reached a trade, gives it the rate of the newest quote that is at least
 * {@code age} old by then. Of several with one time, the highest counts.
 */
@SuppressWarnings("NullAway.Init")
final class NewestQuote<K> extends KeyedCoProcessFunction<K, Item, Item, Item> {
  private static final long serialVersionUID = 1;

  private final long age;
  private transient MapState<Long, BigDecimal> rates;
  private transient Held trades;

  NewestQuote(Terms terms) {
    age = terms.number("age");
  }

  @Override
  public void open(OpenContext context) {
    rates =
        getRuntimeContext()
            .getMapState(new MapStateDescriptor<>("rates", Types.LONG, Types.BIG_DEC));
    trades = new Held(getRuntimeContext());
  }

  @Override
  public void processElement1(Item trade, Context context, Collector<Item> out) throws Exception {
    trades.until(trade.ts, trade, context.timerService());
  }

  @Override
  public void processElement2(Item quote, Context context, Collector<Item> out) throws Exception {
    BigDecimal other = rates.get(quote.ts);
    rates.put(quote.ts, other == null ? quote.rate : other.max(quote.rate));
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<Item> out) throws Exception {
    long newest = Long.MIN_VALUE;
    for (long quoted : rates.keys()) {
      newest = quoted <= time - age ? Math.max(newest, quoted) : newest;
    }
    for (Item trade : trades.release(time)) {
      if (newest != Long.MIN_VALUE) {
        Item rated = trade.copy();
        rated.rate = rates.get(newest);
        out.collect(rated);
      }
    }
  }
}
