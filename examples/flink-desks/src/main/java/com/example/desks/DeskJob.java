package com.example.desks;

import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.SerializableTimestampAssigner;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.utils.ParameterTool;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.formats.json.JsonDeserializationSchema;
import org.apache.flink.formats.json.JsonSerializationSchema;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.OutputTag;

/**
 * Fills are deduplicated, valued at the mark, totalled by book and minute, and rolled up by desk
 * and quarter of an hour. Beside that, a block that stays unhedged raises an alarm.
 */
public final class DeskJob {
  private static final Duration LATENESS = Duration.ofMinutes(30);
  private static final OutputTag<Fill> LATE = new OutputTag<>("late", Types.POJO(Fill.class));

  private final StreamExecutionEnvironment flink =
      StreamExecutionEnvironment.getExecutionEnvironment();
  private final String brokers;
  private final Bug bug;

  private DeskJob(ParameterTool options) {
    brokers = options.getRequired("brokers");
    bug = Bug.named(options.get("bug", "none"));
  }

  public static void main(String[] arguments) throws Exception {
    new DeskJob(ParameterTool.fromArgs(arguments)).run();
  }

  private void run() throws Exception {
    flink.enableCheckpointing(Duration.ofSeconds(30).toMillis());
    DataStream<Fill> fills = read("fills", new FillLines(), (fill, sent) -> fill.time);
    DataStream<Mark> marks =
        read("marks", new JsonDeserializationSchema<>(Mark.class), (mark, sent) -> mark.time);

    FirstOfEachId firsts = new FirstOfEachId(bug);
    SingleOutputStreamOperator<Fill> valued =
        fills
            .keyBy(firsts::keyOf, Types.LONG)
            .process(firsts)
            .uid("dedup")
            .keyBy(fill -> fill.symbol)
            .connect(marks.keyBy(mark -> mark.symbol))
            .process(new AtTheMark(bug))
            .uid("value");

    KeyedStream<Fill, String> byBook = valued.keyBy(fill -> fill.book);
    SingleOutputStreamOperator<Exposure> minutes =
        (bug == Bug.NO_GUARD
                ? byBook
                : WatermarkGuard.of(byBook, "book-guard", Timeline.named("first")))
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .allowedLateness(bug == Bug.NO_LATENESS ? Duration.ZERO : LATENESS)
            .sideOutputLateData(LATE)
            .aggregate(new BookMinute.Sum(), new BookMinute())
            .uid("book-minute");

    DataStream<Exposure> quarters =
        WatermarkGuard.of(
                minutes.keyBy(minute -> minute.desk),
                "desk-guard",
                Timeline.named("first").droppingLate())
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(15)))
            .allowedLateness(LATENESS)
            .aggregate(new DeskQuarter.Sum(bug), new DeskQuarter())
            .uid("desk-quarter");

    write(minutes, "book-minutes", true);
    write(quarters, "desk-quarters", true);
    write(minutes.getSideOutput(LATE), "late-fills", bug != Bug.LATE_AT_LEAST_ONCE);
    write(valued.getSideOutput(AtTheMark.UNMARKED), "unmarked-fills", true);
    write(byBook.process(new Unhedged(bug)).uid("unhedged"), "alarms", true);
    flink.execute("desks");
  }

  private <T> DataStream<T> read(
      String topic, DeserializationSchema<T> values, SerializableTimestampAssigner<T> time) {
    KafkaSource<T> source =
        KafkaSource.<T>builder()
            .setBootstrapServers(brokers)
            .setTopics(topic)
            .setGroupId("desks")
            .setProperty("isolation.level", "read_committed")
            .setProperty("partition.discovery.interval.ms", "10000")
            .setValueOnlyDeserializer(values)
            .build();
    WatermarkStrategy<T> watermarks =
        WatermarkStrategy.<T>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withTimestampAssigner(time)
            .withIdleness(Duration.ofMinutes(1));
    return flink.fromSource(source, watermarks, topic).uid(topic);
  }

  private <T> void write(DataStream<T> rows, String topic, boolean exactlyOnce) {
    KafkaSink<T> sink =
        KafkaSink.<T>builder()
            .setBootstrapServers(brokers)
            .setDeliveryGuarantee(
                exactlyOnce ? DeliveryGuarantee.EXACTLY_ONCE : DeliveryGuarantee.AT_LEAST_ONCE)
            .setTransactionalIdPrefix(topic)
            .setProperty("transaction.timeout.ms", "900000")
            .setRecordSerializer(
                KafkaRecordSerializationSchema.builder()
                    .setTopic(topic)
                    .setValueSerializationSchema(new JsonSerializationSchema<T>())
                    .build())
            .build();
    rows.sinkTo(sink).name(topic).uid(topic);
  }
}
