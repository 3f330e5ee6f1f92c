package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Passes each event on, and sets many timers for it that emit nothing. With the option {@code
 * endless}, its {@code timers} or its {@code rows} never end. Its {@code idle-timers} never end
 * once a key has been quiet for a day.
 */
public final class RestlessJob {
  public static final int TIMERS_PER_EVENT = 100;

  private RestlessJob() {}

  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    WatermarkStrategy<Row> marks =
        WatermarkStrategy.<Row>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withTimestampAssigner((row, unused) -> row.time)
            .withIdleness(Duration.ofMinutes(2));
    Topics.write(
        Guards.of(Topics.read(flink, "events", "", marks).keyBy(row -> row.key), "guard")
            .process(new Timers(Options.of(arguments).get("endless", "")))
            .uid("sum")
            .filter(row -> row.amount >= 0),
        "results");
    flink.execute();
  }

  /** It has the same timers. */
  public static final class Model implements SequentialModel {
    @Override
    public void onEvent(String input, Values event, SequentialModel.Context context) {
      for (int later = 1; later <= TIMERS_PER_EVENT; later++) {
        context.setTimer(context.time() + later);
      }
      context.emit("results", Map.of("key", context.key(), "amount", event.getLong("amount")));
    }
  }

  private static final class Timers extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final String endless;
    private transient ValueState<Long> lastTime;

    Timers(String endless) {
      this.endless = endless;
    }

    @Override
    public void open(OpenContext context) {
      lastTime = getRuntimeContext().getState(new ValueStateDescriptor<>("last", Long.class));
    }

    @Override
    public void processElement(
        Row row, KeyedProcessFunction<String, Row, Row>.Context context, Collector<Row> out) {
      for (int later = 1; later <= TIMERS_PER_EVENT; later++) {
        context.timerService().registerEventTimeTimer(row.time + later);
      }
      out.collect(row);
      while (endless.equals("rows")) {
        row.amount = -1;
        out.collect(row);
      }
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws IOException {
      if (endless.equals("timers") || (endless.equals("idle-timers") && followsAQuietDay(time))) {
        context.timerService().registerEventTimeTimer(time);
      }
    }

    private boolean followsAQuietDay(long time) throws IOException {
      Long last = lastTime.value();
      if (last != null && time - last > Duration.ofDays(1).toMillis()) {
        return true;
      }
      lastTime.update(time);
      return false;
    }
  }
}
