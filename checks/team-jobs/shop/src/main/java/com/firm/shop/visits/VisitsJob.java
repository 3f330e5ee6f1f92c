package com.firm.shop.visits;

import com.firm.shop.Topics;
import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.formats.json.JsonSerializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.util.ParameterTool;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Keeps each shopper's visits in a compacted topic. A view may be ten minutes late. {@code
 * --mistake no-tombstones} leaves the visits that it merges.
 */
public final class VisitsJob {
  private static final String TOPIC = "visits";

  private VisitsJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(30_000);
    Topics topics = new Topics(flink, options, "visits");

    DataStream<PageView> views =
        topics.readJson("page-views", PageView.class, (view, sent) -> view.time);
    DataStream<VisitChange> changes =
        WatermarkGuard.of(
                views.keyBy(view -> view.shopper), "guard", Timeline.named("first").droppingLate())
            .window(EventTimeSessionWindows.withGap(Duration.ofMinutes(5)))
            .allowedLateness(Duration.ofMinutes(10))
            .aggregate(
                new Visit.Tally(),
                new ReplaceVisits(!options.get("mistake", "").equals("no-tombstones")))
            .uid("sessions")
            .name("sessions");
    topics.write(changes, TOPIC, new ToRecord());
    flink.execute("visits");
  }

  private static final class ToRecord implements KafkaRecordSerializationSchema<VisitChange> {
    private static final long serialVersionUID = 1;

    private final JsonSerializationSchema<Visit> json = new JsonSerializationSchema<>();

    @Override
    public void open(SerializationSchema.InitializationContext context, KafkaSinkContext sink) {
      json.open(context);
    }

    @Override
    public ProducerRecord<byte[], byte[]> serialize(
        VisitChange change, KafkaSinkContext sink, Long timestamp) {
      byte[] value = change.visit == null ? null : json.serialize(change.visit);
      return new ProducerRecord<>(TOPIC, change.key.getBytes(StandardCharsets.UTF_8), value);
    }
  }
}
