package dev.tidemark.flink.overlay;

import dev.tidemark.api.Partition;
import dev.tidemark.flink.kafka.source.RecordDecoder;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Objects;
import org.apache.flink.api.common.serialization.DeserializationSchema.InitializationContext;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.OlderClients;
import org.jspecify.annotations.Nullable;

/** Hands the log's records to a KafkaSource's deserializer. */
public final class KafkaDecoder<T> implements RecordDecoder<T> {
  private static final long serialVersionUID = 1;

  private static final String OF_A_TABLE =
      "org.apache.flink.streaming.connectors.kafka.table.DynamicKafkaDeserializationSchema";

  private final KafkaRecordDeserializationSchema<T> schema;

  // Making a key or headers that nobody reads is 2% of a SQL job's trial.
  private final boolean readsKeys;
  private final boolean readsHeaders;

  /** The caller is in the host's class loader, and cannot name the schema's type. */
  @SuppressWarnings("unchecked")
  public KafkaDecoder(Object schema) {
    this.schema = (KafkaRecordDeserializationSchema<T>) schema;
    readsKeys = !isOfATableWith(schema, "keyDeserialization", null);
    readsHeaders = !isOfATableWith(schema, "hasMetadata", false);
  }

  private static boolean isOfATableWith(Object schema, String name, @Nullable Object value) {
    if (!schema.getClass().getName().equals(OF_A_TABLE)) {
      return false;
    }
    try {
      Field field = schema.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return Objects.equals(field.get(schema), value);
    } catch (ReflectiveOperationException ofAnotherRelease) {
      return false;
    }
  }

  @Override
  public void open(InitializationContext context) throws Exception {
    schema.open(context);
  }

  @Override
  public void decode(String topic, int partition, Partition record, Collector<T> out)
      throws IOException {
    byte[] value = record.isTombstone() ? null : Arrays.copyOf(record.bytes(), record.length());
    byte[] key = readsKeys ? record.key() : null;
    ConsumerRecord<byte[], byte[]> fetched =
        OlderClients.record(topic, partition, record.offset(), record.timestamp(), key, value);
    if (readsHeaders) {
      record.forEachHeader(fetched.headers()::add);
    }
    schema.deserialize(fetched, out);
  }
}
