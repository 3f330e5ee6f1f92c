package com.example.visits;

import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.formats.avro.AvroDeserializationSchema;
import org.apache.flink.formats.avro.AvroSerializationSchema;
import org.apache.flink.formats.avro.typeutils.GenericRecordAvroTypeInfo;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ParameterTool;

/**
 * Groups each user's clicks into visits, and credits a visit to every offer that the user saw in
 * the five minutes before its end. Event time is Kafka's timestamp, and late clicks are dropped.
 */
public final class VisitsJob {
  private VisitsJob() {}

  public static void main(String[] arguments) throws Exception {
    ParameterTool options = ParameterTool.fromArgs(arguments);
    StreamExecutionEnvironment environment = StreamExecutionEnvironment.getExecutionEnvironment();
    environment.enableCheckpointing(30_000);

    DataStream<GenericRecord> clicks = read(environment, options, "clicks", schema("click"));
    DataStream<GenericRecord> offers = read(environment, options, "offers", schema("offer"));
    DataStream<Visit> visits =
        WatermarkGuard.of(clicks.keyBy(VisitsJob::user), Timeline.named("first").droppingLate())
            .window(EventTimeSessionWindows.withGap(Duration.ofSeconds(30)))
            .aggregate(new Visit.Tally(), new Visit.Bounds())
            .name("visits");

    Schema credit = schema("credit");
    visits
        .keyBy(visit -> visit.user)
        .intervalJoin(offers.keyBy(VisitsJob::user))
        .between(Duration.ofMinutes(-5), Duration.ZERO)
        .process(new Credit(credit), new GenericRecordAvroTypeInfo(credit))
        .name("credit")
        .sinkTo(
            new TableSink<>(
                options.get("store", "store://localhost"),
                "credits",
                AvroSerializationSchema.forGeneric(credit)))
        .name("credits");
    environment.execute("visits");
  }

  private static DataStream<GenericRecord> read(
      StreamExecutionEnvironment environment, ParameterTool options, String topic, Schema schema) {
    return environment.fromSource(
        KafkaSource.<GenericRecord>builder()
            .setBootstrapServers(options.get("brokers", "localhost:9092"))
            .setTopics(topic)
            .setProperty("isolation.level", "read_committed")
            .setProperty("partition.discovery.interval.ms", "10000")
            .setValueOnlyDeserializer(AvroDeserializationSchema.forGeneric(schema))
            .build(),
        WatermarkStrategy.<GenericRecord>forBoundedOutOfOrderness(Duration.ofSeconds(10))
            .withIdleness(Duration.ofMinutes(1)),
        topic);
  }

  private static String user(GenericRecord record) {
    return record.get("user").toString();
  }

  private static Schema schema(String name) throws IOException {
    try (InputStream in = VisitsJob.class.getResourceAsStream("/schemas/" + name + ".avsc")) {
      return new Schema.Parser().parse(in);
    }
  }

  private static final class Credit
      extends ProcessJoinFunction<Visit, GenericRecord, GenericRecord> {
    private static final long serialVersionUID = 1;

    private final Schema schema;

    Credit(Schema schema) {
      this.schema = schema;
    }

    @Override
    public void processElement(
        Visit visit, GenericRecord offer, Context context, Collector<GenericRecord> out) {
      out.collect(
          new GenericRecordBuilder(schema)
              .set("user", visit.user)
              .set("start", visit.start)
              .set("end", visit.end)
              .set("clicks", visit.clicks)
              .set("cents", visit.cents)
              .set("campaign", offer.get("campaign"))
              .build());
    }
  }
}
