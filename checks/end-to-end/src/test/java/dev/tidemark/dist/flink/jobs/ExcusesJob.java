package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.evictors.CountEvictor;
import org.apache.flink.util.Collector;

/** A copy of its events, or their sums by a window. It may have any bound on disorder. */
public final class ExcusesJob {
  private ExcusesJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    Duration bound = Duration.parse(options.get("bound", "PT5S"));
    DataStream<Row> events =
        Topics.read(
            flink,
            "events",
            "",
            WatermarkStrategy.<Row>forBoundedOutOfOrderness(bound)
                .withTimestampAssigner((row, unused) -> row.time));
    String step = options.get("step", "copy");
    Duration minute = Duration.ofMinutes(1);
    DataStream<Row> rows =
        switch (step) {
          case "window" ->
              events
                  .keyBy(row -> row.key)
                  .window(TumblingEventTimeWindows.of(minute))
                  .reduce(Row::plus);
          case "evicting" ->
              events
                  .keyBy(row -> row.key)
                  .window(TumblingEventTimeWindows.of(minute))
                  .evictor(CountEvictor.of(1_000))
                  .reduce(Row::plus)
                  .uid("sum");
          case "session" ->
              events
                  .keyBy(row -> row.key)
                  .window(EventTimeSessionWindows.withGap(minute))
                  .reduce(Row::plus);
          default -> events.keyBy(row -> row.key).map(Row::copy).process(new Copy(step));
        };
    Topics.write(TimeSteps.after(rows, options.get("then", "")), "sum");
    flink.execute();
  }

  private static final class Copy extends ProcessFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private final String step;

    Copy(String step) {
      this.step = step;
    }

    @Override
    public void processElement(
        Row event, ProcessFunction<Row, Row>.Context context, Collector<Row> out) {
      boolean drops =
          switch (step) {
            case "drops-small" -> event.amount < 5;
            case "drops-late" -> event.time <= context.timerService().currentWatermark();
            default -> false;
          };
      if (!drops) {
        out.collect(event);
      }
    }
  }
}
