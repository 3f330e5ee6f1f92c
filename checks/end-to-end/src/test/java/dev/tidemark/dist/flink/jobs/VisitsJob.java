package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/** Sums sessions that late events extend. It may roll them up, which counts some events twice. */
public final class VisitsJob {
  private VisitsJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    OutputTag<Row> late = new OutputTag<>("late") {};
    SingleOutputStreamOperator<Row> visits =
        Guards.of(Topics.read(flink, "events", false).keyBy(row -> row.key), "guard")
            .window(EventTimeSessionWindows.withGap(Duration.ofMinutes(1)))
            .allowedLateness(Duration.ofMinutes(5))
            .sideOutputLateData(late)
            .process(new Sum(1))
            .uid("visits");
    Topics.write(visits, "results");
    if (options.has("throws-if-late")) {
      Topics.write(visits.getSideOutput(late).map(VisitsJob::refuse), "late");
    }
    if (options.has("rolled-up-rows")) {
      Topics.write(
          Guards.of(visits.keyBy(row -> row.key), "second-guard")
              .window(TumblingEventTimeWindows.of(Duration.ofMinutes(5)))
              .allowedLateness(Duration.ofMinutes(5))
              .process(new Sum(Integer.parseInt(options.get("rolled-up-rows", ""))))
              .uid("roll-up"),
          "rolled-up");
    }
    flink.execute();
  }

  private static Row refuse(Row late) {
    throw new IllegalStateException("cannot write a late event of " + late.key);
  }

  private static final class Sum extends ProcessWindowFunction<Row, Row, String, TimeWindow> {
    private static final long serialVersionUID = 1;
    private final int rows;

    Sum(int rows) {
      this.rows = rows;
    }

    @Override
    public void process(String key, Context context, Iterable<Row> held, Collector<Row> out) {
      long amount = 0;
      for (Row row : held) {
        amount += row.amount;
      }
      for (int row = 0; row < rows; row++) {
        out.collect(TimeSteps.total(key, context.window().getStart(), amount + row));
      }
    }
  }
}
