package dev.tidemark.flink.overlay;

import dev.tidemark.api.Partition;
import dev.tidemark.flink.kafka.source.RecordDecoder;
import java.io.IOException;
import java.util.Arrays;
import org.apache.flink.api.common.serialization.DeserializationSchema.InitializationContext;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.OlderClients;

/** Hands the log's records to a KafkaSource's deserializer. */
public final class KafkaDecoder<T> implements RecordDecoder<T> {
  private static final long serialVersionUID = 1;

  private final KafkaRecordDeserializationSchema<T> schema;

  /** The caller is in the host's class loader, and cannot name the schema's type. */
  @SuppressWarnings("unchecked")
  public KafkaDecoder(Object schema) {
    this.schema = (KafkaRecordDeserializationSchema<T>) schema;
  }

  @Override
  public void open(InitializationContext context) throws Exception {
    schema.open(context);
  }

  @Override
  public void decode(String topic, int partition, Partition record, Collector<T> out)
      throws IOException {
    byte[] value = record.isTombstone() ? null : Arrays.copyOf(record.bytes(), record.length());
    byte[] key = record.key();
    ConsumerRecord<byte[], byte[]> fetched =
        OlderClients.record(topic, partition, record.offset(), record.timestamp(), key, value);
    record.forEachHeader(fetched.headers()::add);
    schema.deserialize(fetched, out);
  }
}
