package dev.tidemark.dist.flink.jobs;

import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Collection;
import java.util.List;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.triggers.EventTimeTrigger;
import org.apache.flink.streaming.api.windowing.triggers.Trigger;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** Two topics as one, weighted by each key's latest rate, and summed by the days of a time zone. */
public final class DailyJob {
  private DailyJob() {}

  public static void main(String[] arguments) throws Exception {
    String zone = Options.of(arguments).get("zone", "UTC");
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    DataStream<Row> events =
        Topics.read(flink, "events", false)
            .union(Topics.read(flink, "more", false).filter(row -> row.amount > 0));
    // The partners are on the first input, which the host must find out for itself.
    DataStream<Row> weighted =
        Topics.read(flink, "rates", false)
            .keyBy(row -> row.key)
            .connect(events.keyBy(row -> row.key))
            .process(new Weigh())
            .uid("weigh");
    DataStream<Row> days =
        Guards.of(weighted.keyBy(row -> row.key))
            .window(new Days(zone))
            .reduce(Row::plus)
            .uid("day");
    if (Options.of(arguments).has("restamped")) {
      days = days.assignTimestampsAndWatermarks(Topics.watermarks(true)).uid("restamp");
    }
    Topics.write(days, "results");
    flink.execute();
  }

  private static final class Weigh extends KeyedCoProcessFunction<String, Row, Row, Row> {
    private static final long serialVersionUID = 1;

    private ValueState<Long> rate() {
      return getRuntimeContext().getState(new ValueStateDescriptor<>("rate", Long.class));
    }

    @Override
    public void processElement1(Row row, Context context, Collector<Row> out) throws IOException {
      rate().update(row.amount);
    }

    @Override
    public void processElement2(Row row, Context context, Collector<Row> out) throws IOException {
      Long rate = rate().value();
      row.amount *= rate == null ? 1 : rate;
      out.collect(row);
    }
  }

  private static final class Days extends WindowAssigner<Object, TimeWindow> {
    private static final long serialVersionUID = 1;
    private final ZoneId zone;

    Days(String zone) {
      this.zone = ZoneId.of(zone);
    }

    @Override
    public Collection<TimeWindow> assignWindows(
        Object row, long time, WindowAssignerContext context) {
      LocalDate day = LocalDate.ofInstant(Instant.ofEpochMilli(time), zone);
      return List.of(new TimeWindow(start(day), start(day.plusDays(1))));
    }

    private long start(LocalDate day) {
      return day.atStartOfDay(zone).toInstant().toEpochMilli();
    }

    @Override
    public Trigger<Object, TimeWindow> getDefaultTrigger() {
      return EventTimeTrigger.create();
    }

    @Override
    public TypeSerializer<TimeWindow> getWindowSerializer(ExecutionConfig config) {
      return new TimeWindow.Serializer();
    }

    @Override
    public boolean isEventTime() {
      return true;
    }
  }
}
