package com.acme;

import java.nio.charset.StandardCharsets;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Mirrors profiles, which are plain Avro records of a card, a tier and a list of tags. */
public final class Job {
  /** Where the short Avro string ends that begins there. */
  static int after(byte[] record, int at) {
    return at + 1 + record[at] / 2;
  }

  static String card(byte[] record) {
    return new String(record, 1, record[0] / 2, StandardCharsets.UTF_8);
  }

  static class Bytes extends AbstractDeserializationSchema<byte[]> {
    @Override
    public byte[] deserialize(byte[] record) {
      return record;
    }
  }

  static class OnlyChanges extends KeyedProcessFunction<String, byte[], byte[]> {
    private final String variant;
    private transient ValueState<String> last;

    OnlyChanges(String variant) {
      this.variant = variant;
    }

    @Override
    public void open(OpenContext unused) {
      last = getRuntimeContext().getState(new ValueStateDescriptor<>("last", Types.STRING));
    }

    @Override
    public void processElement(byte[] record, Context context, Collector<byte[]> out)
        throws Exception {
      String whole = new String(record, StandardCharsets.ISO_8859_1);
      int tags = after(record, after(record, 0));
      String compared =
          switch (variant) {
            case "forgets-tags" -> whole.substring(0, tags);
            case "forgets-tier" -> whole.substring(tags);
            default -> whole;
          };
      if (variant.equals("all") || !compared.equals(last.value())) {
        last.update(compared);
        out.collect(record);
      }
    }
  }

  public static void main(String[] arguments) throws Exception {
    Kit kit = new Kit(arguments);
    kit.flink
        .fromSource(
            KafkaSource.<byte[]>builder()
                .setBootstrapServers("127.0.0.1:9092")
                .setTopics("changes")
                .setGroupId("job")
                .setProperty("isolation.level", "read_committed")
                .setProperty("partition.discovery.interval.ms", "10000")
                .setValueOnlyDeserializer(new Bytes())
                .build(),
            WatermarkStrategy.noWatermarks(),
            "changes")
        .uid("changes")
        .keyBy(Job::card, Types.STRING)
        .process(new OnlyChanges(kit.variant))
        .uid("only-changes")
        .sinkTo(
            KafkaSink.<byte[]>builder()
                .setBootstrapServers("127.0.0.1:9092")
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix("acme-profiles")
                .setProperty("transaction.timeout.ms", "900000")
                .setRecordSerializer(
                    KafkaRecordSerializationSchema.<byte[]>builder()
                        .setTopic("profiles")
                        .setKeySerializationSchema(
                            (SerializationSchema<byte[]>)
                                record -> card(record).getBytes(StandardCharsets.UTF_8))
                        .setValueSerializationSchema((SerializationSchema<byte[]>) record -> record)
                        .build())
                .build())
        .uid("profiles");
    kit.flink.execute();
  }
}
