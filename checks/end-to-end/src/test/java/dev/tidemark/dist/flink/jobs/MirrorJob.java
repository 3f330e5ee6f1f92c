package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Mirrors a changelog, with 0 for a deleted row. With "wrong", a key's changes take several ways.
 */
public final class MirrorJob {
  private MirrorJob() {}

  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    DataStream<Row> changes =
        flink.fromSource(
            KafkaSource.<Row>builder()
                .setBootstrapServers("localhost:9092")
                .setTopics("events")
                .setProperty("isolation.level", "read_committed")
                .setDeserializer(new Changes())
                .build(),
            WatermarkStrategy.noWatermarks(),
            "events");
    if (Options.of(arguments).get("wrong", "").equals("true")) {
      changes = changes.rebalance().map(Row::copy);
    }
    Topics.upsert(changes.keyBy(row -> row.key).map(Row::copy).uid("sum"), "results");
    flink.execute();
  }

  private record Changes() implements KafkaRecordDeserializationSchema<Row> {
    @Override
    public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<Row> out)
        throws IOException {
      long amount =
          record.value() == null ? 0 : new Row.Format().deserialize(record.value()).amount;
      out.collect(TimeSteps.total(new String(record.key(), StandardCharsets.UTF_8), 0, amount));
    }

    @Override
    public TypeInformation<Row> getProducedType() {
      return TypeInformation.of(Row.class);
    }
  }

  /** What it must write. */
  public static final class Model implements SequentialModel {
    @Override
    public void onEvent(String input, Values change, Context context) {
      context.emit(
          "results", Map.of("key", context.key(), "start", 0L, "amount", change.getLong("amount")));
    }

    @Override
    public void onDelete(String input, Values key, Context context) {
      context.emit("results", Map.of("key", context.key(), "start", 0L, "amount", 0L));
    }
  }
}
