package dev.tidemark.dist.flink.jobs;

import java.io.IOException;
import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** Sums each key by the minute with an {@link OwnTrigger}. The options choose what follows. */
public final class TriggerJob {
  private TriggerJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    WatermarkStrategy<Row> marks =
        WatermarkStrategy.<Row>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withIdleness(Duration.ofMinutes(2))
            .withTimestampAssigner((row, unused) -> row.time);
    DataStream<Row> totals =
        Guards.of(Topics.read(flink, "events", "", marks).keyBy(row -> row.key), "guard")
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .allowedLateness(Duration.parse(options.get("lateness", "PT0S")))
            .trigger(
                new OwnTrigger(options.get("habit", ""), options.get("early", "").equals("true")))
            .reduce(Row::plus, new Start())
            .uid("sum");
    Topics.write(
        switch (options.get("then", "chained")) {
          case "shuffled" -> totals.keyBy(row -> row.key);
          case "assigned" -> totals.assignTimestampsAndWatermarks(WatermarkStrategy.noWatermarks());
          case "held" -> totals.keyBy(row -> row.key + "/" + row.start).process(new UnevenHold());
          default -> totals;
        },
        "results");
    flink.execute();
  }

  private record Start() implements WindowFunction<Row, Row, String, TimeWindow> {
    @Override
    public void apply(String key, TimeWindow window, Iterable<Row> sum, Collector<Row> out) {
      out.collect(TimeSteps.total(key, window.getStart(), sum.iterator().next().amount));
    }
  }

  /** Holds each total for three to four minutes. */
  private static final class UnevenHold extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;

    private ValueState<Row> held() {
      return getRuntimeContext().getState(new ValueStateDescriptor<>("held", Row.class));
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws IOException {
      held().update(row);
      context
          .timerService()
          .registerEventTimeTimer(context.timestamp() + 180_000 + row.amount * 997 % 60_000);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws IOException {
      out.collect(held().value());
      held().clear();
    }
  }
}
