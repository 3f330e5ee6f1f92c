package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;

/** One keyed step, whose one duration is an option. Its rows do not show that duration. */
public final class LengthsJob {
  private static final long DAY_MILLIS = 86_400_000;

  private LengthsJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    Duration length = Duration.parse(options.get("length", "PT0S"));
    DataStream<Row> events = read(flink, "events", options);
    KeyedStream<Row, String> keyed = events.keyBy(row -> row.key);
    SingleOutputStreamOperator<Row> rows =
        switch (options.get("step", "total")) {
          case "window" -> keyed.window(TumblingEventTimeWindows.of(length)).reduce(Row::plus);
          case "session" -> keyed.window(EventTimeSessionWindows.withGap(length)).reduce(Row::plus);
          case "join" ->
              keyed
                  .intervalJoin(read(flink, "partners", options).keyBy(row -> row.key))
                  .between(Duration.ZERO, length)
                  .process(new Pairs());
          case "fresh" ->
              keyed
                  .connect(read(flink, "partners", options).keyBy(row -> row.key))
                  .process(new HandKeptState.FreshPartner(length.toMillis()));
          case "own-width" -> keyed.process(new Total(0)).setParallelism(3);
          case "own-width-unkeyed" -> keyed.process(new HandKeptState.Totals()).setParallelism(3);
          case "unkeyed-after-capped" ->
              events
                  .map(Row::copy)
                  .setParallelism(3)
                  .setMaxParallelism(3)
                  .keyBy(row -> row.key)
                  .process(new HandKeptState.Totals());
          case "rare" -> keyed.process(new Rare(length.toMillis(), false));
          case "after-quiet" -> keyed.process(new Rare(length.toMillis(), true));
          case "first" -> events.keyBy(row -> row.count).process(new FirstOfItsId(length, false));
          case "first-by-timer" ->
              events.keyBy(row -> row.count).process(new FirstOfItsId(length, true));
          default -> keyed.process(new Total(length.toMillis()));
        };
    Topics.write(rows.uid("sum"), "sum");
    flink.execute();
  }

  private static DataStream<Row> read(
      StreamExecutionEnvironment flink, String topic, Options options) {
    WatermarkStrategy<Row> marks =
        options.has("no-watermarks")
            ? WatermarkStrategy.noWatermarks()
            : WatermarkStrategy.<Row>forBoundedOutOfOrderness(Duration.ofSeconds(5))
                .withTimestampAssigner((row, unused) -> row.time);
    return Topics.read(
        flink,
        topic,
        "",
        options.has("idleness")
            ? marks.withIdleness(Duration.parse(options.get("idleness", "")))
            : marks);
  }

  private static final class Pairs extends ProcessJoinFunction<Row, Row, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(
        Row event,
        Row partner,
        ProcessJoinFunction<Row, Row, Row>.Context context,
        Collector<Row> out) {
      out.collect(event.plus(partner));
    }
  }

  /** A key's total so far. Unless its time is 0, it begins again so long after its first event. */
  private static final class Total extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;
    private transient ValueState<Long> sum;

    Total(long millis) {
      this.millis = millis;
    }

    @Override
    public void open(OpenContext unused) {
      sum = getRuntimeContext().getState(new ValueStateDescriptor<>("total", Long.class));
    }

    @Override
    public void processElement(Row event, Context context, Collector<Row> out) throws Exception {
      if (sum.value() == null && millis > 0) {
        context.timerService().registerEventTimeTimer(event.time + millis);
      }
      sum.update(event.amount + (sum.value() == null ? 0 : sum.value()));
      out.collect(TimeSteps.total(event.key, 0, sum.value()));
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      sum.clear();
    }
  }

  /** Passes on a key's event only if the last, or the last that it passed on, is so much older. */
  private static final class Rare extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;
    private final boolean anyCounts;
    private transient ValueState<Long> last;

    Rare(long millis, boolean anyCounts) {
      this.anyCounts = anyCounts;
      this.millis = millis;
    }

    @Override
    public void open(OpenContext unused) {
      last = getRuntimeContext().getState(new ValueStateDescriptor<>("last", Long.class));
    }

    @Override
    public void processElement(Row event, Context context, Collector<Row> out) throws Exception {
      if (last.value() == null || event.time - last.value() >= millis) {
        last.update(event.time);
        out.collect(event);
      } else if (anyCounts) {
        last.update(event.time);
      }
    }
  }

  private static final class FirstOfItsId extends KeyedProcessFunction<Long, Row, Row> {
    private static final long serialVersionUID = 1;
    private final Duration timeToLive;
    private final boolean byTimer;
    private transient ValueState<Boolean> seen;

    FirstOfItsId(Duration timeToLive, boolean byTimer) {
      this.byTimer = byTimer;
      this.timeToLive = timeToLive;
    }

    @Override
    public void open(OpenContext unused) {
      ValueStateDescriptor<Boolean> descriptor = new ValueStateDescriptor<>("seen", Boolean.class);
      if (!byTimer) {
        descriptor.enableTimeToLive(StateTtlConfig.newBuilder(timeToLive).build());
      }
      seen = getRuntimeContext().getState(descriptor);
    }

    @Override
    public void processElement(Row event, Context context, Collector<Row> out) throws Exception {
      if (seen.value() == null) {
        seen.update(true);
        out.collect(event);
        if (byTimer) {
          context.timerService().registerEventTimeTimer(event.time + timeToLive.toMillis());
        }
      }
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      seen.clear();
    }
  }

  /** At most one event of each key in 30 days, with no timer, and no number that says so. */
  public static class OncePerSetting implements SequentialModel {
    private final Map<String, Long> last = new HashMap<>();

    @Override
    public void onEvent(String input, Values event, SequentialModel.Context context) {
      if (context.time() - last.getOrDefault(context.key(), 0L) >= millis()) {
        last.put(context.key(), context.time());
        context.emit("sum", Map.of("key", context.key(), "amount", event.getLong("amount")));
      }
    }

    long millis() {
      return Duration.parse(String.join("", "P", "30", "D")).toMillis();
    }
  }

  /** The same, with that number. */
  public static final class OncePerMonth extends OncePerSetting {
    @Override
    long millis() {
      return 30 * DAY_MILLIS;
    }
  }

  /** A key's total so far. */
  public static class Totals implements SequentialModel {
    final Map<String, Long> sums = new HashMap<>();

    @Override
    public void onEvent(String input, Values event, SequentialModel.Context context) {
      long sum = sums.merge(context.key(), event.getLong("amount"), Long::sum);
      context.emit("sum", Map.of("key", context.key(), "amount", sum));
    }
  }

  /** It begins again a day after its first event. */
  public static final class DailyTotals extends Totals {
    @Override
    public void onEvent(String input, Values event, SequentialModel.Context context) {
      if (!sums.containsKey(context.key())) {
        context.setTimer(context.time() + DAY_MILLIS);
      }
      super.onEvent(input, event, context);
    }

    @Override
    public void onTimer(SequentialModel.Context context) {
      sums.remove(context.key());
    }
  }
}
