package dev.tidemark.jobs;

import com.example.prices.Trade;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.common.eventtime.WatermarkGenerator;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.formats.json.JsonDeserializationSchema;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.source.SourceFunction;
import org.apache.flink.streaming.connectors.kafka.FlinkKafkaConsumer;
import org.apache.flink.streaming.connectors.kafka.internals.KafkaTopicPartition;

/** The ways in which the test job reads trades. */
@SuppressWarnings("deprecation")
final class Sources {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final TypeInformation<Trade> TRADE = Types.POJO(Trade.class);

  private Sources() {}

  static DataStream<Trade> read(StreamExecutionEnvironment flink, String kind, String start) {
    WatermarkStrategy<Trade> byRecord =
        WatermarkStrategy.<Trade>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withIdleness(Duration.ofMinutes(1));
    WatermarkStrategy<Trade> byField =
        byRecord.withTimestampAssigner((trade, unused) -> trade.time);
    FlinkKafkaConsumer<Trade> consumer = consumer("trades", start);
    return switch (kind) {
      case "consumer" -> flink.addSource(consumer.assignTimestampsAndWatermarks(byField));
      case "kafka-time" -> flink.addSource(consumer.assignTimestampsAndWatermarks(byRecord));
      case "consumer-then-stamp" ->
          flink.addSource(consumer).assignTimestampsAndWatermarks(byField);
      case "stamp-elsewhere" ->
          flink.addSource(consumer).rebalance().assignTimestampsAndWatermarks(byField);
      case "stamp-elsewhere-by-record" ->
          flink
              .addSource(consumer)
              .keyBy(trade -> trade.symbol)
              .map(trade -> trade, TRADE)
              .assignTimestampsAndWatermarks(byRecord);
      case "stamp-nowhere" ->
          flink
              .addSource(consumer)
              .rebalance()
              .assignTimestampsAndWatermarks(WatermarkStrategy.noWatermarks());
      case "file" ->
          flink
              .readTextFile("trades.json")
              .name("feed")
              .map(text -> JSON.readValue(text, Trade.class), TRADE)
              .assignTimestampsAndWatermarks(byField);
      case "aligned" ->
          flink.fromSource(
              new DataGeneratorSource<>(i -> new Trade(), 1, TRADE),
              byField.withWatermarkAlignment("all", Duration.ofSeconds(20)),
              "feed");
      case "generator-time" ->
          flink.fromSource(new DataGeneratorSource<>(i -> new Trade(), 1, TRADE), byRecord, "feed");
      case "timeless-generator" ->
          flink.fromSource(
              new DataGeneratorSource<>(i -> new Trade(), Long.MAX_VALUE, TRADE),
              WatermarkStrategy.noWatermarks(),
              "feed");
      case "never-idle" ->
          flink.addSource(
              consumer.assignTimestampsAndWatermarks(
                  WatermarkStrategy.<Trade>forBoundedOutOfOrderness(Duration.ofSeconds(5))
                      .withTimestampAssigner((trade, unused) -> trade.time)));
      case "ending" ->
          flink.addSource(
              new FlinkKafkaConsumer<>("trades", new Ending(), careful())
                  .setStartFromEarliest()
                  .assignTimestampsAndWatermarks(byField));
      case "no-watermarks" -> flink.addSource(consumer);
      case "function" -> flink.addSource(new Queue<>(null), TRADE).uid("feed");
      case "function-with-schema" -> flink.addSource(new Queue<>(new Halving()), TRADE).uid("feed");
      case "text-then-stamp" ->
          flink
              .addSource(new Queue<>(null), Types.STRING)
              .uid("feed")
              .name("feed")
              .map(text -> JSON.readValue(text, Trade.class), TRADE)
              .assignTimestampsAndWatermarks(byField);
      case "numbers" -> flink.fromSequence(1, 9).name("feed").map(number -> new Trade());
      default ->
          flink.fromSource(new DataGeneratorSource<>(i -> new Trade(), 1, TRADE), byField, "feed");
    };
  }

  private static Properties careful() {
    Properties settings = new Properties();
    settings.setProperty("isolation.level", "read_committed");
    settings.setProperty("flink.partition-discovery.interval-millis", "10000");
    return settings;
  }

  private static FlinkKafkaConsumer<Trade> consumer(String topic, String start) {
    Properties settings = careful();
    settings.remove(start.replace("without-", ""));
    if (start.equals("group-or-earliest")) {
      settings.setProperty("auto.offset.reset", "earliest");
    }
    FlinkKafkaConsumer<Trade> consumer =
        new FlinkKafkaConsumer<>(topic, new JsonDeserializationSchema<>(Trade.class), settings);
    switch (start) {
      case "earliest" -> consumer.setStartFromEarliest();
      case "latest" -> consumer.setStartFromLatest();
      case "date" -> consumer.setStartFromTimestamp(1_500_000_000_000L);
      case "a-minute-ago" -> consumer.setStartFromTimestamp(System.currentTimeMillis() - 60_000);
      case "named" ->
          consumer.setStartFromSpecificOffsets(Map.of(new KafkaTopicPartition(topic, 0), 7L));
      default -> consumer.setStartFromGroupOffsets();
    }
    return consumer;
  }

  /** Rules have no time of their own, so they must say that they hold none back. */
  static DataStream<Trade> rules(StreamExecutionEnvironment flink, boolean holdsTimeBack) {
    FlinkKafkaConsumer<Trade> consumer = consumer("rules", "earliest");
    DataStream<Trade> rules = flink.addSource(consumer).setParallelism(1);
    return holdsTimeBack ? rules : rules.assignTimestampsAndWatermarks(unused -> new EndOfTime());
  }

  private static final class EndOfTime implements WatermarkGenerator<Trade> {
    @Override
    public void onEvent(Trade rule, long timestamp, WatermarkOutput output) {}

    @Override
    public void onPeriodicEmit(WatermarkOutput output) {
      output.emitWatermark(Watermark.MAX_WATERMARK);
    }
  }

  /** Stands for a connector to a system that a trial does not have. */
  private record Queue<T>(DeserializationSchema<T> schema) implements SourceFunction<T> {
    @Override
    public void run(SourceFunction.SourceContext<T> context) {
      throw new IllegalStateException("There is no queue to read with " + schema);
    }

    @Override
    public void cancel() {}
  }

  /** Takes an ordinary trade for the last. */
  private static final class Ending extends JsonDeserializationSchema<Trade> {
    private static final long serialVersionUID = 1;

    Ending() {
      super(Trade.class);
    }

    @Override
    public boolean isEndOfStream(Trade trade) {
      return trade.quantity == 77;
    }
  }

  /** A wrong schema, which shows only if it is the one that runs. */
  private static final class Halving extends JsonDeserializationSchema<Trade> {
    private static final long serialVersionUID = 1;

    Halving() {
      super(Trade.class);
    }

    @Override
    public Trade deserialize(byte[] record) throws IOException {
      Trade trade = super.deserialize(record);
      trade.price /= 2;
      return trade;
    }
  }
}
