package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import org.apache.flink.api.common.eventtime.BoundedOutOfOrdernessWatermarks;
import org.apache.flink.api.common.eventtime.WatermarkOutput;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/**
 * Sums each key by the minute. The options choose where it makes watermarks, how long they wait,
 * and how far it shifts its timestamps. Its rows have the true times.
 */
public final class LagJob {
  private LagJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    long shift = Duration.parse(options.get("shift", "PT0S")).toMillis();
    Duration waits = Duration.parse(options.get("waits", "PT5S"));
    long least = Long.parseLong(options.get("heeds-from", "0"));
    WatermarkStrategy<Row> bounded =
        least == 0
            ? WatermarkStrategy.forBoundedOutOfOrderness(waits)
            : unused -> new Selective(waits, least);
    WatermarkStrategy<Row> marks =
        bounded
            .withIdleness(Duration.ofMinutes(2))
            .withTimestampAssigner((row, unused) -> row.time + shift);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    KeyedStream<Row, String> keyed =
        events(flink, options.get("assigned", "in-source"), marks).keyBy(row -> row.key);
    keyed = options.has("unguarded") ? keyed : Guards.of(keyed, "guard");
    Topics.write(
        keyed
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .reduce(Row::plus, new Start(shift))
            .uid("sum"),
        "results");
    flink.execute();
  }

  private static DataStream<Row> events(
      StreamExecutionEnvironment flink, String assigned, WatermarkStrategy<Row> marks) {
    if (assigned.equals("in-source")) {
      return Topics.read(flink, "events", "", marks);
    }
    DataStream<Row> read = Topics.read(flink, "events", true);
    DataStream<Row> before =
        switch (assigned) {
          case "behind-filter" -> read.filter(row -> row.amount > 40);
          case "after-rebalance" -> read.rebalance().map(Row::copy);
          case "after-key-by" -> read.keyBy(row -> row.key).map(Row::copy);
          default -> throw new IllegalArgumentException(assigned);
        };
    return before.assignTimestampsAndWatermarks(marks);
  }

  /** Goes by the events that have at least some amount. */
  private static final class Selective extends BoundedOutOfOrdernessWatermarks<Row> {
    private final long least;

    Selective(Duration waits, long least) {
      super(waits);
      this.least = least;
    }

    @Override
    public void onEvent(Row row, long time, WatermarkOutput output) {
      if (row.amount >= least) {
        super.onEvent(row, time, output);
      }
    }
  }

  private record Start(long shift) implements WindowFunction<Row, Row, String, TimeWindow> {
    @Override
    public void apply(String key, TimeWindow window, Iterable<Row> sum, Collector<Row> out) {
      out.collect(TimeSteps.total(key, window.getStart() - shift, sum.iterator().next().amount));
    }
  }
}
