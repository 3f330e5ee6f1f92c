package com.example.prices;

import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.java.utils.ParameterTool;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.formats.json.JsonDeserializationSchema;
import org.apache.flink.formats.json.JsonSerializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;

/** Each symbol's average price by the minute. Late trades are dropped, and rows may repeat. */
public final class PriceJob {
  static final Duration WINDOW = Duration.ofMinutes(1);

  private PriceJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    String brokers = options.getRequired("brokers");
    var guarantee = DeliveryGuarantee.valueOf(options.get("guarantee", "AT_LEAST_ONCE"));
    boolean planted = options.get("bug", "").equals("total-not-saved");

    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(Duration.ofSeconds(30).toMillis());
    DataStream<Trade> trades =
        flink.fromSource(source(brokers), watermarks(), "trades").uid("trades");
    var minutes =
        WatermarkGuard.of(
                trades.keyBy(trade -> trade.symbol),
                "guard",
                Timeline.named("first").droppingLate())
            .window(TumblingEventTimeWindows.of(WINDOW));
    var averages =
        planted
            ? minutes.aggregate(new VolumeInAField(), new ToAverage())
            : minutes.aggregate(new Turnover(), new ToAverage());
    averages.uid("average").sinkTo(sink(brokers, guarantee)).name("averages").uid("averages");
    flink.execute("prices");
  }

  private static KafkaSource<Trade> source(String brokers) {
    return KafkaSource.<Trade>builder()
        .setBootstrapServers(brokers)
        .setTopics("trades")
        .setGroupId("prices")
        .setProperty("isolation.level", "read_committed")
        .setProperty("partition.discovery.interval.ms", "10000")
        .setValueOnlyDeserializer(new JsonDeserializationSchema<>(Trade.class))
        .build();
  }

  private static WatermarkStrategy<Trade> watermarks() {
    return WatermarkStrategy.<Trade>forBoundedOutOfOrderness(Duration.ofSeconds(5))
        .withTimestampAssigner((trade, kafkaTime) -> trade.time)
        .withIdleness(Duration.ofMinutes(1));
  }

  private static KafkaSink<Average> sink(String brokers, DeliveryGuarantee guarantee) {
    return KafkaSink.<Average>builder()
        .setBootstrapServers(brokers)
        .setDeliveryGuarantee(guarantee)
        .setTransactionalIdPrefix("averages")
        .setProperty("transaction.timeout.ms", "900000")
        .setRecordSerializer(
            KafkaRecordSerializationSchema.builder()
                .setTopic("averages")
                .setValueSerializationSchema(new JsonSerializationSchema<Average>())
                .build())
        .build();
  }
}
