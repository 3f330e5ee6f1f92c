package com.firm.shop.velocity;

import com.firm.shop.avro.Payment;
import com.firm.shop.avro.Velocity;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Keeps a card's recent payments, and adds them up when the watermark passes each one. */
final class RecentSpending extends KeyedProcessFunction<String, Payment, Velocity> {
  private static final long serialVersionUID = 1;
  private static final long LOOK_BACK_MILLIS = 10_000;
  private static final long LIMIT_CENTS = 10_000;

  private final boolean countsAhead;
  private transient ListState<Payment> recent;

  RecentSpending(boolean countsAhead) {
    this.countsAhead = countsAhead;
  }

  @Override
  public void open(OpenContext context) {
    recent = getRuntimeContext().getListState(new ListStateDescriptor<>("recent", Payment.class));
  }

  @Override
  public void processElement(Payment payment, Context context, Collector<Velocity> out)
      throws Exception {
    if (context.timestamp() > context.timerService().currentWatermark()) {
      recent.add(payment);
      context.timerService().registerEventTimeTimer(context.timestamp());
    }
  }

  @Override
  public void onTimer(long now, OnTimerContext context, Collector<Velocity> out) throws Exception {
    List<Payment> kept = new ArrayList<>();
    long payments = 0;
    long cents = 0;
    for (Payment payment : recent.get()) {
      long paidAt = payment.getPaidAt().toEpochMilli();
      if (paidAt < now - LOOK_BACK_MILLIS) {
        continue;
      }
      kept.add(payment);
      if (paidAt <= now || countsAhead) {
        payments++;
        cents += payment.getCents();
      }
    }
    recent.update(kept);
    if (cents > LIMIT_CENTS) {
      out.collect(
          new Velocity(context.getCurrentKey(), Instant.ofEpochMilli(now), payments, cents));
    }
  }
}
