package com.example.generated;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.formats.json.JsonDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.jspecify.annotations.Nullable;

/**
 * The job's Kafka sources and sinks. A topic is in Avro if there is a {@code --TOPIC-schema}. With
 * {@code --bounded} the job ends once it has read its topics, and {@code --aligned} aligns their
 * watermarks. With {@code --eager} it finds a new partition at once. For a real cluster there are
 * {@code --brokers}, and {@code --prefix} for a job on topics of its own, which also does
 * everything more often.
 */
final class Topics {
  private final StreamExecutionEnvironment flink;
  private final Map<String, String> options;
  private final Terms source;
  private final String brokers;
  private final String prefix;

  Topics(StreamExecutionEnvironment flink, Map<String, String> options, Terms source) {
    this.flink = flink;
    this.options = options;
    this.source = source;
    brokers = options.getOrDefault("brokers", "kafka:9092");
    prefix = options.getOrDefault("prefix", "");
  }

  DataStream<Item> read(String topic) {
    String schema = options.get(topic + "-schema");
    var kafka =
        KafkaSource.<Item>builder()
            .setBootstrapServers(brokers)
            .setTopics(prefix + topic)
            .setProperty("isolation.level", "read_committed")
            .setProperty(
                "partition.discovery.interval.ms",
                !prefix.isEmpty() ? "100" : options.containsKey("eager") ? "1" : "10000")
            .setValueOnlyDeserializer(
                schema == null
                    ? new JsonDeserializationSchema<>(Item.class)
                    : AvroItems.reader(schema));
    if (!prefix.isEmpty()) {
      kafka.setGroupId(prefix);
    }
    if (options.containsKey("bounded")) {
      kafka.setBounded(OffsetsInitializer.latest());
    }
    WatermarkStrategy<Item> watermarks =
        source.has("disorder")
            ? WatermarkStrategy.<Item>forBoundedOutOfOrderness(source.millis("disorder"))
                .withTimestampAssigner((item, sent) -> item.ts)
                .withIdleness(source.millis("idleness"))
            : WatermarkStrategy.noWatermarks();
    if (options.containsKey("aligned") && source.has("disorder")) {
      watermarks =
          watermarks.withWatermarkAlignment(
              "all", Duration.ofMinutes(5), Duration.ofMillis(prefix.isEmpty() ? 1_000 : 50));
    }
    return flink.fromSource(kafka.build(), watermarks, topic).uid(topic);
  }

  void write(DataStream<Item> items, Terms sink) {
    String schema = options.get(sink.name + "-schema");
    List<String> fields = sink.list("fields");
    var records =
        KafkaRecordSerializationSchema.<Item>builder()
            .setTopic(prefix + sink.name)
            .setValueSerializationSchema(
                new OrTombstone(schema == null ? new JsonItems(fields) : AvroItems.writer(schema)));
    if (sink.has("key")) {
      records = records.setKeySerializationSchema(new RecordKey(sink.list("key")));
    }
    KafkaSink<Item> kafka =
        KafkaSink.<Item>builder()
            .setBootstrapServers(brokers)
            .setDeliveryGuarantee(DeliveryGuarantee.valueOf(sink.text("delivery")))
            .setTransactionalIdPrefix(prefix + sink.name)
            .setProperty("transaction.timeout.ms", "900000")
            .setRecordSerializer(records.build())
            .build();
    items.sinkTo(kafka).name(sink.name).uid(sink.name);
  }

  private static final class OrTombstone implements SerializationSchema<Item> {
    private static final long serialVersionUID = 1;

    private final SerializationSchema<Item> values;

    OrTombstone(SerializationSchema<Item> values) {
      this.values = values;
    }

    @Override
    public byte @Nullable [] serialize(Item item) {
      return item.deleted ? null : values.serialize(item);
    }
  }

  private static final class RecordKey implements SerializationSchema<Item> {
    private static final long serialVersionUID = 1;

    private final List<String> fields;

    RecordKey(List<String> fields) {
      this.fields = fields;
    }

    @Override
    public byte[] serialize(Item item) {
      return fields.stream()
          .map(field -> item.get(field).toString())
          .collect(Collectors.joining("@"))
          .getBytes(UTF_8);
    }
  }
}
