package com.example.spend;

import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.formats.json.JsonDeserializationSchema;
import org.apache.flink.formats.json.JsonSerializationSchema;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** Writes what each card has spent in each minute. It knows nothing of Tidemark. */
public final class SpendJob {
  private static final String BROKERS = "kafka:9092";

  public record Payment(String card, long time, long cents) {}

  public record Spend(String card, long start, long cents) {}

  public static void main(String[] arguments) throws Exception {
    KafkaSource<Payment> payments =
        KafkaSource.<Payment>builder()
            .setBootstrapServers(BROKERS)
            .setTopics("payments")
            .setProperty("isolation.level", "read_committed")
            .setProperty("partition.discovery.interval.ms", "10000")
            .setValueOnlyDeserializer(new JsonDeserializationSchema<>(Payment.class))
            .build();
    WatermarkStrategy<Payment> watermarks =
        WatermarkStrategy.<Payment>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withTimestampAssigner((payment, logTime) -> payment.time())
            .withIdleness(Duration.ofMinutes(2));
    KafkaSink<Spend> spend =
        KafkaSink.<Spend>builder()
            .setBootstrapServers(BROKERS)
            .setRecordSerializer(
                KafkaRecordSerializationSchema.<Spend>builder()
                    .setTopic("spend")
                    .setValueSerializationSchema(new JsonSerializationSchema<Spend>())
                    .build())
            .setTransactionalIdPrefix("spend")
            .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
            .setProperty("transaction.timeout.ms", "900000")
            .build();

    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    flink
        .fromSource(payments, watermarks, "payments")
        .keyBy(Payment::card)
        .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
        .process(new Sum())
        .sinkTo(spend);
    flink.execute("spend");
  }

  private static final class Sum extends ProcessWindowFunction<Payment, Spend, String, TimeWindow> {
    @Override
    public void process(
        String card, Context context, Iterable<Payment> payments, Collector<Spend> out) {
      long cents = 0;
      for (Payment payment : payments) {
        cents += payment.cents();
      }
      out.collect(new Spend(card, context.window().getStart(), cents));
    }
  }
}
