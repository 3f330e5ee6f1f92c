package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Alerts on a trip that has no end within ten minutes of its start. It relies on each trip starting
 * once, with the amount 1, and ending at most once.
 */
public final class TripsJob {
  private static final long LIMIT_MILLIS = 600_000;
  private static final long START = 1;

  private enum Mistake {
    NONE,
    IGNORES_AN_EARLY_END,
    EXCLUDES_THE_LIMIT,
    WAITS_LONGER,
    TAKES_ANY_END
  }

  private TripsJob() {}

  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    Mistake mistake = Mistake.valueOf(Options.of(arguments).get("mistake", "NONE"));
    Topics.write(
        Topics.read(flink, "events", false)
            .keyBy(row -> row.key)
            .process(new Watch(mistake))
            .uid("watch"),
        "results");
    flink.execute();
  }

  private static final class Watch extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;

    private final Mistake mistake;

    Watch(Mistake mistake) {
      this.mistake = mistake;
    }

    private ValueState<Long> time(String name) {
      return getRuntimeContext().getState(new ValueStateDescriptor<>(name, Long.class));
    }

    @Override
    public void processElement(
        Row step, KeyedProcessFunction<String, Row, Row>.Context context, Collector<Row> out)
        throws Exception {
      if (step.amount == START) {
        time("start").update(step.time);
        context.timerService().registerEventTimeTimer(step.time + LIMIT_MILLIS);
      } else if (mistake != Mistake.IGNORES_AN_EARLY_END || time("start").value() != null) {
        time("end").update(step.time);
      }
    }

    @Override
    public void onTimer(
        long due, KeyedProcessFunction<String, Row, Row>.OnTimerContext context, Collector<Row> out)
        throws Exception {
      long latest =
          switch (mistake) {
            case EXCLUDES_THE_LIMIT -> due - 1;
            case WAITS_LONGER -> due + 1;
            case TAKES_ANY_END -> Long.MAX_VALUE;
            case NONE, IGNORES_AN_EARLY_END -> due;
          };
      Long end = time("end").value();
      if (end == null || end > latest) {
        Row alert = new Row();
        alert.key = context.getCurrentKey();
        alert.start = time("start").value();
        out.collect(alert);
      }
      time("start").clear();
      time("end").clear();
    }
  }

  /** What the job must write. */
  public static final class Model implements SequentialModel {
    private final Map<String, Long> ends = new HashMap<>();

    @Override
    public void onEvent(String input, Values step, Context context) {
      if (step.getLong("amount") == START) {
        context.setTimer(context.time() + LIMIT_MILLIS);
      } else {
        ends.put(context.key(), context.time());
      }
    }

    @Override
    public void onTimer(Context context) {
      Long end = ends.remove(context.key());
      if (end == null || end > context.time()) {
        context.emit(
            "results", Map.of("key", context.key(), "start", context.time() - LIMIT_MILLIS));
      }
    }
  }
}
