package com.example.risk.job;

import com.example.risk.avro.LimitDeserializer;
import com.example.risk.avro.RegistrySerializer;
import com.example.risk.avro.SchemaRegistry;
import com.example.risk.avro.TradeDeserializer;
import com.example.risk.model.Exposure;
import com.example.risk.model.Input;
import com.example.risk.model.Total;
import com.example.risk.model.Trade;
import com.example.risk.store.SinkLayout;
import com.example.risk.store.StoreSink;
import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.KafkaSinkBuilder;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.KafkaSourceBuilder;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.OutputTag;
import org.apache.flink.util.ParameterTool;

/**
 * Each account's exposure per minute, held against its newest limit.
 *
 * <pre>
 * trades ─▶ guard ─▶ window ─▶ join ─▶ results
 *    │                 └─▶ late  ▲
 *    └─▶ dead-letters ◀─── limits┘
 * </pre>
 */
public class RiskJob {
  public static final Duration WINDOW = Duration.ofMinutes(1);
  public static final Duration LATENESS = Duration.ofMinutes(30);
  public static final OutputTag<Trade> TOO_LATE = new OutputTag<>("late", Types.POJO(Trade.class));
  private static final Duration DISORDER = Duration.ofSeconds(5);
  private static final Duration IDLENESS = Duration.ofMinutes(2);

  protected final ParameterTool options;
  protected final SchemaRegistry registry;

  public RiskJob(ParameterTool options) {
    this.options = options;
    this.registry = new SchemaRegistry(options.get("registry", "http://localhost:8081"));
  }

  public void define(StreamExecutionEnvironment environment) {
    environment.enableCheckpointing(options.getLong("checkpoint-millis", 60_000));
    environment.getConfig().enableObjectReuse();

    var trades = read(environment, "trades", tradeDeserializer(options.get("reader", "v3")));
    var limits = read(environment, "limits", new LimitDeserializer(registry));
    SingleOutputStreamOperator<Total> totals = window(guard(trades.keyBy(t -> t.account)));
    DataStream<Exposure> results =
        totals
            .keyBy(total -> total.account)
            .connect(limits.keyBy(limit -> limit.account))
            .process(join())
            .name("join")
            .uid("join");
    DataStream<byte[]> deadLetters =
        trades.getSideOutput(DeadLetters.TAG).union(limits.getSideOutput(DeadLetters.TAG));

    write(results, "results", RegistrySerializer.ofExposures(registry, "results"));
    write(tooLate(totals), "late", RegistrySerializer.ofLateTrades(registry, "late"));
    write(deadLetters, "dead-letters", new DeadLetters.Unchanged());
  }

  private <T extends Input> SingleOutputStreamOperator<T> read(
      StreamExecutionEnvironment environment, String topic, DeserializationSchema<T> format) {
    KafkaSourceBuilder<T> source =
        KafkaSource.<T>builder()
            .setBootstrapServers(brokers())
            .setTopics(options.get("topic-prefix", "") + topic)
            .setProperty("isolation.level", "read_committed")
            .setProperty("partition.discovery.interval.ms", "10000")
            .setStartingOffsets(OffsetsInitializer.earliest())
            .setValueOnlyDeserializer(format);
    if (options.getBoolean("backfill", false)) {
      source.setBounded(OffsetsInitializer.latest());
    }
    // A record that cannot be read has no time, so it must not move the watermark.
    WatermarkStrategy<T> watermarks =
        WatermarkStrategy.<T>forBoundedOutOfOrderness(DISORDER)
            .withTimestampAssigner(
                (in, ignored) -> in.unreadable == null ? in.time : Long.MIN_VALUE)
            .withIdleness(IDLENESS);
    return environment
        .fromSource(source.build(), watermarks, topic)
        .uid(topic)
        .process(new DeadLetters<T>(), format.getProducedType())
        .name("readable-" + topic);
  }

  protected TradeDeserializer tradeDeserializer(String readerVersion) {
    return new TradeDeserializer(registry, readerVersion);
  }

  protected KeyedStream<Trade, Long> guard(KeyedStream<Trade, Long> trades) {
    return WatermarkGuard.of(trades, "guard", Timeline.named("first"));
  }

  protected static KeyedStream<Trade, Long> stillKeyed(DataStream<Trade> trades) {
    return DataStreamUtils.reinterpretAsKeyedStream(trades, trade -> trade.account, Types.LONG);
  }

  protected SingleOutputStreamOperator<Total> window(KeyedStream<Trade, Long> trades) {
    return trades
        .window(windows())
        .allowedLateness(lateness())
        .sideOutputLateData(TOO_LATE)
        .aggregate(new ExposureSum(), new ExposureSum.Label())
        .name("window")
        .uid("window");
  }

  /** Windows that are longer than a minute slide by one. */
  private WindowAssigner<Object, TimeWindow> windows() {
    return size().equals(WINDOW)
        ? TumblingEventTimeWindows.of(WINDOW)
        : SlidingEventTimeWindows.of(size(), WINDOW);
  }

  private Duration size() {
    return Duration.ofMinutes(options.getLong("window-minutes", WINDOW.toMinutes()));
  }

  protected Duration lateness() {
    return Duration.ofMinutes(options.getLong("lateness-minutes", LATENESS.toMinutes()));
  }

  protected DataStream<Trade> tooLate(SingleOutputStreamOperator<Total> totals) {
    return totals.getSideOutput(TOO_LATE);
  }

  protected LimitJoin join() {
    return new LimitJoin(size(), lateness());
  }

  private <T> void write(DataStream<T> rows, String topic, SerializationSchema<T> format) {
    SinkLayout.of(options).write(rows, topic, sink(topic, format));
  }

  protected <T> Sink<T> sink(String topic, SerializationSchema<T> format) {
    return options.has("store")
        ? new StoreSink<>(options.get("store"), topic, format)
        : kafkaSink(topic, format).build();
  }

  protected <T> KafkaSinkBuilder<T> kafkaSink(String topic, SerializationSchema<T> format) {
    return KafkaSink.<T>builder()
        .setBootstrapServers(brokers())
        .setDeliveryGuarantee(DeliveryGuarantee.valueOf(options.get("guarantee", "EXACTLY_ONCE")))
        .setTransactionNamingStrategy(
            TransactionNamingStrategy.valueOf(options.get("naming", "INCREMENTING")))
        .setTransactionalIdPrefix(options.get("name", "risk") + "-" + topic)
        .setProperty("transaction.timeout.ms", options.get("transaction-millis", "900000"))
        .setRecordSerializer(
            KafkaRecordSerializationSchema.builder()
                .setTopic(options.get("topic-prefix", "") + topic)
                .setValueSerializationSchema(format)
                .build());
  }

  private String brokers() {
    return options.get("brokers", "localhost:9092");
  }
}
