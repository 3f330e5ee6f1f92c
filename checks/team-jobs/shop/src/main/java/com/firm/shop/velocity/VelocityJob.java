package com.firm.shop.velocity;

import com.firm.shop.Topics;
import com.firm.shop.avro.Payment;
import com.firm.shop.avro.Velocity;
import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ParameterTool;

/**
 * Reports a card that has spent over 100.00 in the ten seconds up to one of its payments. {@code
 * --mistake counts-ahead} also counts the later payments that have already arrived.
 */
public final class VelocityJob {
  private VelocityJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(30_000);
    Topics topics = new Topics(flink, options, "velocity");

    DataStream<Payment> payments =
        topics.readAvro(
            "payments", Payment.class, (payment, sent) -> payment.getPaidAt().toEpochMilli());
    DataStream<Velocity> alerts =
        WatermarkGuard.of(payments.keyBy(Payment::getCard), "guard", Timeline.named("first"))
            .process(new RecentSpending(options.get("mistake", "").equals("counts-ahead")))
            .uid("recent-spending")
            .name("recent-spending");
    topics.writeAvro(alerts, "velocity-alerts", Velocity.class);
    flink.execute("velocity");
  }
}
