import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** The topic "payments", as text. */
final class In {
  static DataStream<String> payments() {
    var flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(1_000);
    return flink
        .fromSource(
            KafkaSource.<String>builder()
                .setBootstrapServers("127.0.0.1:17000")
                .setTopics("payments")
                .setProperty("isolation.level", "read_committed")
                .setProperty("partition.discovery.interval.ms", "10000")
                .setValueOnlyDeserializer(new SimpleStringSchema())
                .build(),
            WatermarkStrategy.noWatermarks(),
            "payments")
        .uid("payments");
  }
}
