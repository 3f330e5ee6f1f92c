package com.firm.shop;

import java.time.Duration;
import org.apache.avro.specific.SpecificRecord;
import org.apache.flink.api.common.eventtime.SerializableTimestampAssigner;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.formats.avro.registry.confluent.ConfluentRegistryAvroDeserializationSchema;
import org.apache.flink.formats.avro.registry.confluent.ConfluentRegistryAvroSerializationSchema;
import org.apache.flink.formats.json.JsonDeserializationSchema;
import org.apache.flink.formats.json.JsonSerializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ParameterTool;

/** How the shop's jobs read and write Kafka: committed records in, and exactly once out. */
public final class Topics {
  private static final Duration DISORDER = Duration.ofSeconds(5);
  private static final Duration IDLENESS = Duration.ofMinutes(1);

  private final StreamExecutionEnvironment flink;
  private final ParameterTool options;
  private final String job;

  public Topics(StreamExecutionEnvironment flink, ParameterTool options, String job) {
    this.flink = flink;
    this.options = options;
    this.job = job;
  }

  public <T> DataStream<T> readJson(
      String topic, Class<T> type, SerializableTimestampAssigner<T> time) {
    return read(topic, new JsonDeserializationSchema<>(type), time);
  }

  public <T extends SpecificRecord> DataStream<T> readAvro(
      String topic, Class<T> type, SerializableTimestampAssigner<T> time) {
    return read(
        topic,
        ConfluentRegistryAvroDeserializationSchema.forSpecific(
            type, options.getRequired("registry")),
        time);
  }

  public <T> void writeJson(DataStream<T> records, String topic) {
    writeValues(records, topic, new JsonSerializationSchema<T>());
  }

  public <T extends SpecificRecord> void writeAvro(
      DataStream<T> records, String topic, Class<T> type) {
    writeValues(
        records,
        topic,
        ConfluentRegistryAvroSerializationSchema.forSpecific(
            type, topic + "-value", options.getRequired("registry")));
  }

  private <T> DataStream<T> read(
      String topic, DeserializationSchema<T> format, SerializableTimestampAssigner<T> time) {
    KafkaSource<T> source =
        KafkaSource.<T>builder()
            .setBootstrapServers(options.getRequired("brokers"))
            .setTopics(topic)
            .setGroupId(job)
            .setProperty("isolation.level", "read_committed")
            .setProperty("partition.discovery.interval.ms", "10000")
            .setValueOnlyDeserializer(format)
            .build();
    WatermarkStrategy<T> watermarks =
        WatermarkStrategy.<T>forBoundedOutOfOrderness(DISORDER)
            .withTimestampAssigner(time)
            .withIdleness(IDLENESS);
    return flink.fromSource(source, watermarks, topic).uid(topic);
  }

  private <T> void writeValues(DataStream<T> records, String topic, SerializationSchema<T> format) {
    write(
        records,
        topic,
        KafkaRecordSerializationSchema.<T>builder()
            .setTopic(topic)
            .setValueSerializationSchema(format)
            .build());
  }

  public <T> void write(
      DataStream<T> records, String topic, KafkaRecordSerializationSchema<T> serializer) {
    KafkaSink<T> sink =
        KafkaSink.<T>builder()
            .setBootstrapServers(options.getRequired("brokers"))
            .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
            .setTransactionalIdPrefix(job + "-" + topic)
            .setProperty("transaction.timeout.ms", "900000")
            .setRecordSerializer(serializer)
            .build();
    records.sinkTo(sink).uid(topic + "-sink").name(topic + "-sink");
  }
}
