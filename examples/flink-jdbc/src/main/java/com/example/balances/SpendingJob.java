package com.example.balances;

import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.java.utils.ParameterTool;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.formats.json.JsonDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;

/** Each card's spending by the minute. A late payment updates its row. */
public final class SpendingJob {
  private SpendingJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(Duration.ofSeconds(30).toMillis());
    DataStream<Payment> payments =
        flink
            .fromSource(source(options.getRequired("brokers")), watermarks(), "payments")
            .uid("payments");
    DataStream<Spending> rows =
        WatermarkGuard.of(
                payments.keyBy(payment -> payment.card),
                "guard",
                Timeline.named("first").droppingLate())
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .allowedLateness(Duration.ofMinutes(10))
            .aggregate(new Spending.Sum(), new Spending.ToRow())
            .uid("sum");
    SpendingTable.write(rows, options).name("spending").uid("spending");
    flink.execute("spending");
  }

  private static KafkaSource<Payment> source(String brokers) {
    return KafkaSource.<Payment>builder()
        .setBootstrapServers(brokers)
        .setTopics("payments")
        .setGroupId("spending")
        .setProperty("isolation.level", "read_committed")
        .setProperty("partition.discovery.interval.ms", "10000")
        .setValueOnlyDeserializer(new JsonDeserializationSchema<>(Payment.class))
        .build();
  }

  private static WatermarkStrategy<Payment> watermarks() {
    return WatermarkStrategy.<Payment>forBoundedOutOfOrderness(Duration.ofSeconds(5))
        .withTimestampAssigner((payment, kafkaTime) -> payment.time)
        .withIdleness(Duration.ofMinutes(1));
  }
}
