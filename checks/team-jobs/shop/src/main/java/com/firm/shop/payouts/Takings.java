package com.firm.shop.payouts;

import com.firm.shop.avro.Order;
import com.firm.shop.avro.Payout;
import java.math.BigDecimal;
import java.time.Instant;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** The sum of a seller's orders in one window. */
public class Takings {
  public long orders;
  public BigDecimal gross = new BigDecimal("0.00");

  static final class Sum implements AggregateFunction<Order, Takings, Takings> {
    private static final long serialVersionUID = 1;

    @Override
    public Takings createAccumulator() {
      return new Takings();
    }

    @Override
    public Takings add(Order order, Takings takings) {
      takings.orders++;
      takings.gross =
          takings.gross.add(order.getUnitPrice().multiply(BigDecimal.valueOf(order.getQuantity())));
      return takings;
    }

    @Override
    public Takings merge(Takings takings, Takings other) {
      takings.orders += other.orders;
      takings.gross = takings.gross.add(other.gross);
      return takings;
    }

    @Override
    public Takings getResult(Takings takings) {
      return takings;
    }
  }

  static final class ToPayout extends ProcessWindowFunction<Takings, Payout, String, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public void process(
        String seller, Context context, Iterable<Takings> sums, Collector<Payout> out) {
      Takings takings = sums.iterator().next();
      Instant start = Instant.ofEpochMilli(context.window().getStart());
      out.collect(new Payout(seller, start, takings.orders, takings.gross, null));
    }
  }
}
