package com.firm.shop.payouts;

import com.firm.shop.avro.Commission;
import com.firm.shop.avro.Payout;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;

/** Holds a payout until the commissions up to its time are known, and then sets its fee. */
final class ChargeFee extends KeyedCoProcessFunction<String, Payout, Commission, Payout> {
  private static final long serialVersionUID = 1;

  private transient MapState<Long, List<Payout>> waiting;
  private transient MapState<Long, BigDecimal> rates;

  @Override
  public void open(OpenContext context) {
    waiting =
        getRuntimeContext()
            .getMapState(
                new MapStateDescriptor<>(
                    "waiting", Types.LONG, Types.LIST(TypeInformation.of(Payout.class))));
    rates =
        getRuntimeContext()
            .getMapState(new MapStateDescriptor<>("rates", Types.LONG, Types.BIG_DEC));
  }

  @Override
  public void processElement1(Payout payout, Context context, Collector<Payout> out)
      throws Exception {
    List<Payout> payouts = waiting.get(context.timestamp());
    if (payouts == null) {
      payouts = new ArrayList<>();
    }
    payouts.add(payout);
    waiting.put(context.timestamp(), payouts);
    context.timerService().registerEventTimeTimer(context.timestamp());
  }

  @Override
  public void processElement2(Commission commission, Context context, Collector<Payout> out)
      throws Exception {
    rates.put(context.timestamp(), commission.getRate());
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<Payout> out) throws Exception {
    Optional<BigDecimal> rate = rateAt(time);
    for (Payout payout : waiting.get(time)) {
      BigDecimal fee =
          rate.map(share -> payout.getGross().multiply(share).setScale(2, RoundingMode.HALF_EVEN))
              .orElse(null);
      out.collect(
          new Payout(
              payout.getSeller(),
              payout.getWindowStart(),
              payout.getOrders(),
              payout.getGross(),
              fee));
    }
    waiting.remove(time);
  }

  private Optional<BigDecimal> rateAt(long time) throws Exception {
    Map.Entry<Long, BigDecimal> newest = null;
    for (Map.Entry<Long, BigDecimal> rate : rates.entries()) {
      if (rate.getKey() <= time && (newest == null || rate.getKey() > newest.getKey())) {
        newest = rate;
      }
    }
    return Optional.ofNullable(newest).map(Map.Entry::getValue);
  }
}
