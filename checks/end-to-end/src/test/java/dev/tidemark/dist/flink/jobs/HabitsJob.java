package dev.tidemark.dist.flink.jobs;

import java.io.IOException;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.TreeSet;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.RichFilterFunction;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/** Small jobs that are each written in a less usual way. With "wrong", each has a mistake too. */
public final class HabitsJob {
  private static final OutputTag<Row> LARGE = new OutputTag<>("large") {};

  private HabitsJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    String habit = options.get("habit", "");
    boolean wrong = options.get("wrong", "").equals("true");
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    DataStream<Row> events = Topics.read(flink, "events", false);
    switch (habit) {
      case "drains" ->
          Topics.write(
              guarded(events, "guard").process(new Drains(wrong ? 59_999 : 0)).uid("sum"),
              "results");
      case "skips" -> Topics.upsert(minutes(events, habit, wrong), "results");
      case "combines" ->
          Topics.write(
              minutes(events, "", false).keyBy(row -> row.key).process(new Newest(wrong)),
              "results");
      case "parts" ->
          Topics.write(
              guarded(minutes(events, habit, wrong).getSideOutput(LARGE), "second-guard")
                  .window(TumblingEventTimeWindows.of(Duration.ofMinutes(5)))
                  .process(new Totals("", false))
                  .uid("five"),
              "results");
      case "deals" ->
          Topics.write(
              minutes(
                  events.rebalance().map(Row::copy).keyBy(row -> row.rate).filter(new First(wrong)),
                  "",
                  false),
              "results");
      case "waits", "joins" ->
          Topics.write(
              events
                  .keyBy(row -> row.key)
                  .connect(Topics.read(flink, "rates", false).keyBy(row -> row.key))
                  .process(
                      habit.equals("waits")
                          ? new HeldJoins.Latest(wrong)
                          : new HeldJoins.AsOf(wrong))
                  .uid("sum"),
              "results");
      case "branches" -> {
        Topics.write(
            events
                .assignTimestampsAndWatermarks(
                    WatermarkStrategy.<Row>forMonotonousTimestamps()
                        .withTimestampAssigner((row, unused) -> row.time))
                .keyBy(row -> row.key),
            "others");
        Topics.write(minutes(events, "", false), "results");
      }
      case "grows", "grown" -> {
        DataStream<Row> totals =
            minutes(events.keyBy(row -> row.rate).filter(new First(false)).uid("once"), "", false);
        Topics.write(habit.equals("grown") ? totals.keyBy(row -> row.key) : totals, "results")
            .uid("sink");
      }
      default -> Topics.write(minutes(events, habit, wrong), "results");
    }
    flink.execute();
  }

  private static KeyedStream<Row, String> guarded(DataStream<Row> rows, String uid) {
    return Guards.of(rows.keyBy(row -> row.key), uid);
  }

  private static SingleOutputStreamOperator<Row> minutes(
      DataStream<Row> events, String habit, boolean wrong) {
    return guarded(events, "guard")
        .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
        .allowedLateness(
            Duration.ofMinutes(habit.equals("filters") || habit.equals("parts") ? 0 : 10))
        .process(new Totals(habit, wrong))
        .uid("sum");
  }

  /** A sum, or with "skips" a maximum. */
  private static final class Totals extends ProcessWindowFunction<Row, Row, String, TimeWindow> {
    private static final long serialVersionUID = 1;
    private final String habit;
    private final boolean wrong;

    Totals(String habit, boolean wrong) {
      this.habit = habit;
      this.wrong = wrong;
    }

    @Override
    public void process(
        String key,
        ProcessWindowFunction<Row, Row, String, TimeWindow>.Context context,
        Iterable<Row> rows,
        Collector<Row> out)
        throws IOException {
      long least = habit.equals("filters") && !wrong ? 11 : 0;
      LongSummaryStatistics amounts =
          StreamSupport.stream(rows.spliterator(), false)
              .mapToLong(row -> row.amount)
              .filter(amount -> amount >= least)
              .summaryStatistics();
      Row total = TimeSteps.total(key, context.window().getStart(), amounts.getSum());
      if (habit.equals("skips")) {
        ValueState<Long> last =
            context.windowState().getState(new ValueStateDescriptor<>("last", Long.class));
        total.amount = amounts.getMax();
        if (last.value() != null && (wrong || last.value() == total.amount)) {
          return;
        }
        last.update(total.amount);
      }
      if (habit.equals("parts") && total.amount > (wrong ? 70 : 60)) {
        context.output(LARGE, total);
      } else if (amounts.getCount() > 0) {
        out.collect(total);
      }
    }
  }

  /** Keeps the first record with each rate, which stands for an id. */
  private static final class First extends RichFilterFunction<Row> {
    private static final long serialVersionUID = 1;
    private final boolean keepsAll;

    First(boolean keepsAll) {
      this.keepsAll = keepsAll;
    }

    @Override
    public boolean filter(Row row) throws IOException {
      ValueState<Boolean> seen =
          getRuntimeContext().getState(new ValueStateDescriptor<>("seen", Boolean.class));
      boolean first = seen.value() == null;
      seen.update(true);
      return first || keepsAll;
    }
  }

  /** Holds a row for each of a key's minutes. */
  private abstract static class ByMinute extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;

    MapState<Long, Row> held() {
      return getRuntimeContext()
          .getMapState(new MapStateDescriptor<>("held", Long.class, Row.class));
    }
  }

  /** Writes each window's newest total, or wrongly its oldest, every two minutes by the clock. */
  private static final class Newest extends ByMinute {
    private static final long serialVersionUID = 1;
    private final boolean keepsOldest;

    Newest(boolean keepsOldest) {
      this.keepsOldest = keepsOldest;
    }

    @Override
    public void processElement(Row total, Context context, Collector<Row> out) throws Exception {
      if (!(keepsOldest && held().contains(total.start))) {
        held().put(total.start, total);
      }
      long now = context.timerService().currentProcessingTime();
      context.timerService().registerProcessingTimeTimer(now - now % 120_000 + 120_000);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      held().values().forEach(out::collect);
      held().clear();
    }
  }

  /** Sums by the minute. Any timer releases all that the watermark has passed. */
  private static final class Drains extends ByMinute {
    private static final long serialVersionUID = 1;
    private final long aheadMillis;

    Drains(long aheadMillis) {
      this.aheadMillis = aheadMillis;
    }

    @Override
    public void processElement(Row event, Context context, Collector<Row> out) throws Exception {
      long start = event.time - Math.floorMod(event.time, 60_000L);
      if (start + 59_999 > context.timerService().currentWatermark()) {
        long before = held().contains(start) ? held().get(start).amount : 0;
        held().put(start, TimeSteps.total(event.key, start, before + event.amount));
        context.timerService().registerEventTimeTimer(start + 59_999);
      }
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      TreeSet<Long> starts = new TreeSet<>();
      held().keys().forEach(starts::add);
      for (long start :
          starts.headSet(context.timerService().currentWatermark() - 59_999 + aheadMillis, true)) {
        out.collect(held().get(start));
        held().remove(start);
      }
    }
  }
}
