package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.datastream.WindowedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.co.ProcessJoinFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/** An ordinary job whose options choose its window, its function and its join. */
public final class ShapedJob {
  private static final OutputTag<Row> LATE = new OutputTag<>("late", Types.POJO(Row.class));
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private ShapedJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(
        60_000,
        options.has("unaligned")
            ? org.apache.flink.core.execution.CheckpointingMode.AT_LEAST_ONCE
            : org.apache.flink.core.execution.CheckpointingMode.EXACTLY_ONCE);
    boolean byField = !options.has("no-assigner");
    String stamp = options.get("stamp", options.has("stamp-later") ? "before" : "");
    DataStream<Row> events =
        options.has("time")
            ? Topics.read(flink, "events", "", Topics.watermarks(options.get("time", "")))
            : Topics.read(flink, "events", !stamp.isEmpty(), options.get("start", ""), byField);
    if (options.has("union")) {
      events =
          events
              .filter(row -> row.amount % 2 == 0)
              .rebalance()
              .union(events.filter(row -> row.amount % 2 != 0).shuffle())
              .map(Row::copy);
    }
    if (options.has("object-reuse")) {
      flink.getConfig().enableObjectReuse();
    }
    if (options.has("scribbling-sibling")) {
      events = events.map(ShapedJob::scribble).filter(row -> false).union(events.map(Row::copy));
    }
    if (options.has("shuffled")) {
      events = events.rebalance();
    }
    events = stamp.equals("before") ? Topics.stamp(events, byField) : events;
    events = Delays.apply(events, options.get("before", ""));
    events = stamp.equals("after") ? Topics.stamp(events, byField) : events;
    KeyedStream<Row, String> keyed = events.keyBy(row -> row.key);
    if (options.has("copied-guard")) {
      keyed = CopiedGuard.of(keyed);
    } else if (!options.has("unguarded")) {
      keyed = Guards.of(keyed);
    }
    SingleOutputStreamOperator<Row> totals =
        total(
            keyed
                .window(assigner(options.get("window", "tumbling")))
                .allowedLateness(Duration.ofMinutes(10))
                .sideOutputLateData(LATE),
            options.get("function", "aggregate"));
    Topics.write(totals.getSideOutput(LATE), "late");
    DataStream<Row> results = Delays.apply(totals, options.get("after", ""));
    if (options.has("join")) {
      results =
          join(
              totals.keyBy(row -> row.key),
              Topics.read(flink, "rates", "", Topics.watermarks(options.get("time", "by-field")))
                  .keyBy(row -> row.key),
              options.get("join", ""));
    }
    results = options.has("rebalanced") ? results.rebalance() : results;
    results = options.has("rekeyed") ? results.keyBy(row -> row.key) : results;
    if (options.has("files")) {
      results.sinkTo(FileSinks.of(options.get("files", ""))).name("results");
    } else {
      Topics.write(
          results, "results", DeliveryGuarantee.valueOf(options.get("guarantee", "EXACTLY_ONCE")));
    }
    flink.execute();
  }

  private static Row scribble(Row row) {
    row.amount++;
    return row;
  }

  private static WindowAssigner<Object, TimeWindow> assigner(String kind) {
    return switch (kind) {
      case "sliding" -> SlidingEventTimeWindows.of(MINUTE.multipliedBy(3), MINUTE);
      case "session" -> EventTimeSessionWindows.withGap(MINUTE);
      default -> TumblingEventTimeWindows.of(MINUTE);
    };
  }

  private static SingleOutputStreamOperator<Row> total(
      WindowedStream<Row, String, TimeWindow> windows, String function) {
    return switch (function) {
      case "reduce" -> windows.reduce(Row::plus, new Label());
      case "miscount" -> windows.reduce((sum, next) -> scribble(sum.plus(next)), new Label());
      case "largest" ->
          windows.reduce((one, other) -> one.amount < other.amount ? other : one, new Label());
      case "process" -> windows.process(new Label());
      default -> windows.aggregate(new Sum(), new Label());
    };
  }

  private static DataStream<Row> join(
      KeyedStream<Row, String> totals, KeyedStream<Row, String> rates, String kind) {
    if (!kind.equals("interval")) {
      return totals.connect(rates).process(new RateJoin(kind));
    }
    return totals
        .intervalJoin(rates)
        .between(Duration.ofMinutes(-5), Duration.ZERO)
        .process(
            new ProcessJoinFunction<Row, Row, Row>() {
              @Override
              public void processElement(
                  Row total,
                  Row rate,
                  ProcessJoinFunction<Row, Row, Row>.Context context,
                  Collector<Row> out) {
                out.collect(total.withRate(rate.rate));
              }
            });
  }

  /** Changes its accumulator in place, so a snapshot that shared it would show. */
  private static final class Sum implements AggregateFunction<Row, Row, Row> {
    @Override
    public Row createAccumulator() {
      Row none = new Row();
      none.count = 0;
      return none;
    }

    @Override
    public Row add(Row event, Row sum) {
      return merge(sum, event);
    }

    @Override
    public Row getResult(Row sum) {
      return sum;
    }

    @Override
    public Row merge(Row into, Row from) {
      into.amount += from.amount;
      into.count += from.count;
      return into;
    }
  }

  private static final class Label extends ProcessWindowFunction<Row, Row, String, TimeWindow> {
    @Override
    public void process(
        String key,
        ProcessWindowFunction<Row, Row, String, TimeWindow>.Context context,
        Iterable<Row> parts,
        Collector<Row> out) {
      Row total = StreamSupport.stream(parts.spliterator(), false).reduce(Row::plus).get().copy();
      total.key = key;
      total.start = context.window().getStart();
      total.end = context.window().getEnd();
      total.time = total.end - MINUTE.toMillis();
      out.collect(total);
    }
  }
}
