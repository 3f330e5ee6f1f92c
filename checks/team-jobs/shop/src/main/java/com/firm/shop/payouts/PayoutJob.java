package com.firm.shop.payouts;

import com.firm.shop.Topics;
import com.firm.shop.avro.Commission;
import com.firm.shop.avro.Order;
import com.firm.shop.avro.Payout;
import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.time.Duration;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.OutputTag;
import org.apache.flink.util.ParameterTool;

/**
 * Each seller's takings in five minutes, with the shop's fee at the commission that holds at their
 * end. An order that is up to ten minutes late corrects them. {@code --mistake no-lateness} allows
 * none.
 */
public final class PayoutJob {
  private static final OutputTag<Order> TOO_LATE =
      new OutputTag<>("too-late", TypeInformation.of(Order.class));

  private PayoutJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(30_000);
    Topics topics = new Topics(flink, options, "payouts");

    KeyedStream<Order, String> orders =
        topics
            .readAvro("orders", Order.class, (order, sent) -> order.getPlacedAt().toEpochMilli())
            .keyBy(Order::getSeller);
    KeyedStream<Commission, String> commissions =
        topics
            .readAvro(
                "commissions",
                Commission.class,
                (change, sent) -> change.getValidFrom().toEpochMilli())
            .keyBy(Commission::getSeller);

    Duration lateness =
        options.get("mistake", "").equals("no-lateness") ? Duration.ZERO : Duration.ofMinutes(10);
    SingleOutputStreamOperator<Payout> takings =
        WatermarkGuard.of(orders, "guard", Timeline.named("first"))
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(5)))
            .allowedLateness(lateness)
            .sideOutputLateData(TOO_LATE)
            .aggregate(new Takings.Sum(), new Takings.ToPayout())
            .uid("takings")
            .name("takings");
    DataStream<Payout> payouts =
        takings
            .keyBy(Payout::getSeller)
            .connect(commissions)
            .process(new ChargeFee())
            .uid("charge-fee")
            .name("charge-fee");

    topics.writeAvro(payouts, "payouts", Payout.class);
    topics.writeAvro(takings.getSideOutput(TOO_LATE), "late-orders", Order.class);
    flink.execute("payouts");
  }
}
