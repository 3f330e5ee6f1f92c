package dev.tidemark.dist.flink.jobs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/**
 * Counts each card's events by the minute, and copies a partner's fields into the row. Its {@code
 * --mistake} is {@code swap A B}, or {@code cut A}, which drops the microseconds of its times.
 */
public final class PartnersJob {
  private static final String FIELDS =
      """
      {'name': 'aList', 'type': {'type': 'array', 'items': 'long'}},
      {'name': 'bList', 'type': {'type': 'array', 'items': 'long'}},
      {'name': 'aMap', 'type': ['null', {'type': 'map', 'values': 'string'}]},
      {'name': 'bMap', 'type': ['null', {'type': 'map', 'values': 'string'}]},
      {'name': 'times', 'type': {'type': 'array', 'items': {'type': 'long', 'logicalType': 'timestamp-micros'}}},
      {'name': 'aBytes', 'type': 'bytes'}, {'name': 'bBytes', 'type': 'bytes'}
      """;
  private static final String MICROS = "{'type': 'long', 'logicalType': 'timestamp-micros'}";

  /** Of both inputs. */
  public static final String EVENT = schema("{'name': 'ts', 'type': %s}".formatted(MICROS));

  /** Its {@code since} is the partner's event time. */
  public static final String ROW =
      schema(
          ("{'name': 'start', 'type': %s}, {'name': 'n', 'type': 'long'},"
                  + " {'name': 'since', 'type': ['null', %1$s]}")
              .formatted(MICROS));

  private PartnersJob() {}

  private static String schema(String own) {
    return "{'type': 'record', 'name': 'Item', 'fields': [{'name': 'card', 'type': 'long'}, %s, %s]}"
        .formatted(own, FIELDS)
        .replace('\'', '"');
  }

  private static final class Schemas {
    static final Schema OF_EVENT = new Schema.Parser().parse(EVENT);
    static final Schema OF_ROW = new Schema.Parser().parse(ROW);
  }

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    String mistake = options.get("mistake", "");
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    KeyedStream<Row, Long> totals =
        Guards.of(read(flink, "events"))
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .process(new Count())
            .name("count")
            .keyBy(total -> Long.valueOf(total.key));
    KeyedStream<byte[], Long> rates = read(flink, "rates");
    SingleOutputStreamOperator<byte[]> rows =
        options.get("join", "").equals("interval")
            ? totals
                .intervalJoin(rates)
                .between(Duration.ofMinutes(-2), Duration.ZERO)
                .process(new Each(mistake))
            : totals.connect(rates).process(new Newest(mistake));
    rows.name("join").sinkTo(RawTopics.sink("rows"));
    flink.execute();
  }

  private static KeyedStream<byte[], Long> read(StreamExecutionEnvironment flink, String topic) {
    WatermarkStrategy<byte[]> watermarks =
        WatermarkStrategy.<byte[]>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withIdleness(Duration.ofMinutes(2))
            .withTimestampAssigner((event, unused) -> number(event, "ts") / 1_000);
    return RawTopics.read(flink, topic, watermarks).keyBy(event -> number(event, "card"));
  }

  private static long number(byte[] event, String field) {
    try {
      return (Long) RawTopics.fromAvro(Schemas.OF_EVENT, event).get(field);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] row(Row total, byte @Nullable [] rate, String mistake) throws IOException {
    GenericRecord row = new GenericData.Record(Schemas.OF_ROW);
    row.put("card", Long.valueOf(total.key));
    row.put("start", total.start * 1_000);
    row.put("n", total.count);
    if (rate == null) {
      List.of("aList", "bList", "times").forEach(name -> row.put(name, List.of()));
      List.of("aBytes", "bBytes").forEach(name -> row.put(name, ByteBuffer.allocate(0)));
      return RawTopics.toAvro(row);
    }
    GenericRecord partner = RawTopics.fromAvro(Schemas.OF_EVENT, rate);
    for (Schema.Field field : Schemas.OF_EVENT.getFields()) {
      row.put(field.name().equals("ts") ? "since" : field.name(), partner.get(field.pos()));
    }
    String[] words = mistake.split(" ", -1);
    if (words[0].equals("swap")) {
      Object first = row.get(words[1]);
      row.put(words[1], row.get(words[2]));
      row.put(words[2], first);
    } else if (words[0].equals("cut")) {
      row.put(words[1], cut(row.get(words[1])));
    }
    return RawTopics.toAvro(row);
  }

  private static Object cut(Object value) {
    return value instanceof List<?> times
        ? times.stream().map(PartnersJob::cut).toList()
        : (Object) ((Long) value / 1_000 * 1_000);
  }

  private static final class Count extends ProcessWindowFunction<byte[], Row, Long, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public void process(
        Long card,
        ProcessWindowFunction<byte[], Row, Long, TimeWindow>.Context context,
        Iterable<byte[]> events,
        Collector<Row> out) {
      Row total = new Row();
      total.key = card.toString();
      total.start = context.window().getStart();
      total.end = context.window().getEnd();
      total.count = StreamSupport.stream(events.spliterator(), false).count();
      out.collect(total);
    }
  }

  private static final class Each extends ProcessJoinFunction<Row, byte[], byte[]> {
    private static final long serialVersionUID = 1;
    private final String mistake;

    Each(String mistake) {
      this.mistake = mistake;
    }

    @Override
    public void processElement(
        Row total,
        byte[] rate,
        ProcessJoinFunction<Row, byte[], byte[]>.Context context,
        Collector<byte[]> out)
        throws IOException {
      out.collect(row(total, rate, mistake));
    }
  }

  private static final class Newest extends KeyedCoProcessFunction<Long, Row, byte[], byte[]> {
    private static final long serialVersionUID = 1;
    private final String mistake;
    private transient MapState<Long, byte[]> rates;
    private transient MapState<Long, Row> waiting;

    Newest(String mistake) {
      this.mistake = mistake;
    }

    @Override
    public void open(OpenContext context) {
      rates =
          getRuntimeContext()
              .getMapState(new MapStateDescriptor<>("rates", Long.class, byte[].class));
      waiting =
          getRuntimeContext()
              .getMapState(new MapStateDescriptor<>("waiting", Long.class, Row.class));
    }

    @Override
    public void processElement1(Row total, Context context, Collector<byte[]> out)
        throws Exception {
      if (total.end - 1 <= context.timerService().currentWatermark()) {
        emit(total, out);
      } else {
        waiting.put(total.end - 1, total);
        context.timerService().registerEventTimeTimer(total.end - 1);
      }
    }

    @Override
    public void processElement2(byte[] rate, Context context, Collector<byte[]> out)
        throws Exception {
      rates.put(context.timestamp(), rate);
    }

    @Override
    public void onTimer(long stamp, OnTimerContext context, Collector<byte[]> out)
        throws Exception {
      emit(waiting.get(stamp), out);
      waiting.remove(stamp);
    }

    private void emit(Row total, Collector<byte[]> out) throws Exception {
      long newest = Long.MIN_VALUE;
      byte[] rate = null;
      for (Map.Entry<Long, byte[]> entry : rates.entries()) {
        if (entry.getKey() < total.end && entry.getKey() > newest) {
          newest = entry.getKey();
          rate = entry.getValue();
        }
      }
      out.collect(row(total, rate, mistake));
    }
  }
}
