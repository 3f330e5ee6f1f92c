package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import dev.tidemark.store.StoreClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichFlatMapFunction;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** Sums by key and window, with late updates. */
public final class UpdatingJob {
  private static final long SIZE_MILLIS = 60_000;
  private static final long LATENESS_MILLIS = 600_000;

  private UpdatingJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    Duration size = Duration.ofMillis(SIZE_MILLIS);
    WindowAssigner<Object, TimeWindow> windows =
        switch (options.get("windows", "tumbling")) {
          case "sliding" -> SlidingEventTimeWindows.of(size.multipliedBy(2), size);
          case "session" -> EventTimeSessionWindows.withGap(Duration.ofSeconds(10));
          default -> TumblingEventTimeWindows.of(size);
        };
    DataStream<Row> events = Topics.read(flink, "events", false);
    if (options.has("first")) {
      events = events.keyBy(row -> row.key).process(new Slices(options.get("first", "")));
    }
    DataStream<Row> totals =
        Guards.of(events.keyBy(row -> row.key))
            .window(windows)
            .allowedLateness(Duration.ofMillis(LATENESS_MILLIS))
            .reduce(Row::plus, new Bounds())
            .uid("sums");
    switch (options.get("then", "")) {
      case "spread" -> Topics.write(totals.rebalance().map(Row::copy), "results");
      case "by-window" ->
          Topics.write(totals.keyBy(row -> row.key + row.start).map(Row::copy), "results");
      case "leased" -> totals.flatMap(new Appender(true));
      case "appended" -> totals.flatMap(new Appender(false));
      default -> Topics.write(totals, "results");
    }
    flink.execute();
  }

  /** Passes on one record for each ten seconds: their sum, or by mistake only the first. */
  private static final class Slices extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final boolean addsUp;

    Slices(String how) {
      addsUp = how.equals("adds");
    }

    private MapState<Long, Row> slices() {
      return getRuntimeContext()
          .getMapState(new MapStateDescriptor<>("slices", Long.class, Row.class));
    }

    @Override
    public void processElement(
        Row row, KeyedProcessFunction<String, Row, Row>.Context context, Collector<Row> out)
        throws Exception {
      long stamp = Math.floorDiv(row.time, 10_000) * 10_000 + 9_999;
      Row before = slices().get(stamp);
      if (before == null || addsUp) {
        slices().put(stamp, before == null ? row : before.plus(row));
      }
      context.timerService().registerEventTimeTimer(stamp);
    }

    @Override
    public void onTimer(
        long stamp,
        KeyedProcessFunction<String, Row, Row>.OnTimerContext context,
        Collector<Row> out)
        throws Exception {
      out.collect(slices().get(stamp).withRate(1));
      slices().remove(stamp);
    }
  }

  private static final class Bounds extends ProcessWindowFunction<Row, Row, String, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public void process(
        String key,
        ProcessWindowFunction<Row, Row, String, TimeWindow>.Context context,
        Iterable<Row> sum,
        Collector<Row> out) {
      Row row = sum.iterator().next().copy();
      row.time = 0;
      row.start = context.window().getStart();
      row.end = context.window().getEnd();
      out.collect(row);
    }
  }

  /** Writes each row at once. It may date them back once a successor has taken its lease. */
  private static final class Appender extends RichFlatMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private static final Map<Integer, Integer> LEASES = new HashMap<>();
    private final boolean leased;
    private transient StoreClient store;
    private int subtask;
    private int lease;

    Appender(boolean leased) {
      this.leased = leased;
    }

    @Override
    public void open(OpenContext context) {
      store = StoreClient.connect("store://any");
      subtask = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask();
      lease = LEASES.merge(subtask, 1, Integer::sum);
    }

    @Override
    public void flatMap(Row row, Collector<Row> out) {
      Row written = row.copy();
      if (leased && LEASES.getOrDefault(subtask, 0) != lease) {
        written.start -= 60 * SIZE_MILLIS;
        written.end -= 60 * SIZE_MILLIS;
      }
      store.append(store.row("results", new Row.Format().serialize(written)));
    }
  }

  /** The job with tumbling windows. */
  public static class Tumbling implements SequentialModel {
    private final Map<List<Object>, long[]> totals = new HashMap<>();

    long size() {
      return SIZE_MILLIS;
    }

    @Override
    public void onEvent(String input, Values event, Context context) {
      long first = Math.floorDiv(context.time(), SIZE_MILLIS) * SIZE_MILLIS + SIZE_MILLIS - 1;
      for (long stamp = first; stamp < first + size(); stamp += SIZE_MILLIS) {
        if (context.watermark() >= stamp + LATENESS_MILLIS) {
          continue;
        }
        long[] total = totalOf(stamp, context);
        total[0]++;
        total[1] += event.getLong("amount");
        if (context.watermark() >= stamp) {
          emit(stamp, context);
        } else {
          context.setTimer(stamp);
        }
      }
    }

    @Override
    public void onTimer(Context context) {
      emit(context.time(), context);
    }

    private long[] totalOf(long stamp, Context context) {
      return totals.computeIfAbsent(List.of(context.key(), stamp), first -> new long[2]);
    }

    private void emit(long stamp, Context context) {
      long[] total = totalOf(stamp, context);
      context.emit(
          "results",
          Map.of(
              "key",
              context.key(),
              "start",
              stamp + 1 - size(),
              "end",
              stamp + 1,
              "count",
              total[0],
              "amount",
              total[1]));
    }
  }

  /** The job with sliding windows. */
  public static final class Sliding extends Tumbling {
    @Override
    long size() {
      return 2 * SIZE_MILLIS;
    }
  }
}
