package org.plumbing;

import java.time.Duration;
import org.apache.flink.api.common.eventtime.*;
import org.apache.flink.api.java.utils.ParameterTool;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.*;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.formats.json.*;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** The sound parts that the jobs share: JSON from Kafka, and JSON to Kafka exactly once. */
public final class Plumbing {
  private static final String BROKERS = "127.0.0.1:9092";
  public final StreamExecutionEnvironment flink =
      StreamExecutionEnvironment.getExecutionEnvironment();
  public final String variant;

  public Plumbing(String[] arguments) {
    variant = ParameterTool.fromArgs(arguments).get("variant", "right");
    flink.enableCheckpointing(30_000);
  }

  /** A variant is one name, or several joined by "+". */
  public boolean is(String name) {
    return has(variant, name);
  }

  public static boolean has(String variant, String name) {
    return ("+" + variant + "+").contains("+" + name + "+");
  }

  public <T> DataStream<T> read(String topic, Class<T> type, WatermarkStrategy<T> marks) {
    return flink
        .fromSource(
            KafkaSource.<T>builder()
                .setBootstrapServers(BROKERS)
                .setTopics(topic)
                .setGroupId("job")
                .setProperty("isolation.level", "read_committed")
                .setProperty("partition.discovery.interval.ms", "10000")
                .setValueOnlyDeserializer(new JsonDeserializationSchema<>(type))
                .build(),
            marks,
            topic)
        .uid(topic);
  }

  public static <T> WatermarkStrategy<T> marks(SerializableTimestampAssigner<T> time) {
    return WatermarkStrategy.<T>forBoundedOutOfOrderness(Duration.ofSeconds(5))
        .withTimestampAssigner(time);
  }

  /** A sink that lacks only its guarantee. */
  public static <T> KafkaSinkBuilder<T> sink(String topic) {
    return KafkaSink.<T>builder()
        .setBootstrapServers(BROKERS)
        .setTransactionalIdPrefix("risk-" + topic)
        .setProperty("transaction.timeout.ms", "900000")
        .setRecordSerializer(
            KafkaRecordSerializationSchema.<T>builder()
                .setTopic(topic)
                .setValueSerializationSchema(new JsonSerializationSchema<T>())
                .build());
  }

  public static <T> void write(DataStream<T> rows, String topic) {
    rows.sinkTo(
            Plumbing.<T>sink(topic).setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE).build())
        .uid(topic)
        .name(topic);
  }
}
