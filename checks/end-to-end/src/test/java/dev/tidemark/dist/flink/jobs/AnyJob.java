package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.Collector;

/** Jobs that no window contract describes. All are right, unless their functions say not. */
@SuppressWarnings("SameNameButDifferent")
public final class AnyJob {
  /** Set by main, which a task manager never runs. */
  private static long rateFromMain;

  private AnyJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    rateFromMain = 7;
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    DataStream<Row> events =
        Topics.read(
            flink,
            "events",
            options.get("start", ""),
            Topics.watermarks(options.get("time", "by-field")));
    if (options.has("rules")) {
      DataStream<Row> rules =
          Topics.read(
              flink,
              "rules",
              options.get("rules-start", ""),
              Topics.watermarks(options.get("rules", "")));
      events = events.union(rules.filter(rule -> false).broadcast());
    }
    if (options.has("later")) {
      events = events.assignTimestampsAndWatermarks(Topics.watermarks(options.get("later", "")));
    }
    if (options.has("own-time")) {
      events = events.transform("time", events.getType(), new OwnTime());
    }
    KeyedStream<Row, String> keyed = events.keyBy(row -> row.key);
    KeyedStream<Row, String> together = events.keyBy(row -> "all");
    Topics.write(
        switch (options.get("shape", "running")) {
          case "forgetful" -> keyed.map(new Forgetful()).uid("logic");
          case "unsaved" -> keyed.map(new Unsaved()).uid("logic");
          case "scribbling" -> keyed.map(new Scribbling()).uid("logic");
          case "static" -> keyed.map(row -> row.withRate(rateFromMain));
          case "global" -> together.reduce(Row::plus);
          case "shuffled" ->
              events.rebalance().map(Row::copy).keyBy(row -> row.key).reduce(Row::plus);
          case "coincidence" ->
              together.process(new Coincidence(Integer.parseInt(options.get("rarity", "2"))));
          case "silence" -> keyed.process(new Silence(false));
          case "timeout" -> keyed.process(new Silence(true)).uid("logic");
          case "forgetful-timeout" -> keyed.process(new ForgetfulTimeout()).uid("logic");
          case "lossy-timeout" -> keyed.process(new LossyTimeout()).uid("logic");
          case "timeouts" -> countAlarms(keyed.process(new Silence(true)).uid("logic"));
          case "lossy-timeouts" -> countAlarms(keyed.process(new LossyTimeout()).uid("logic"));
          case "enriched" ->
              keyed
                  .connect(Topics.read(flink, "rates", false).keyBy(row -> row.key))
                  .process(new Enrich())
                  .uid("logic");
          case "random" ->
              events.map(row -> row.withRate(UUID.randomUUID().getLeastSignificantBits()));
          case "at-the-end" -> keyed.process(new AtTheEnd());
          case "subtask" -> keyed.map(new Subtask());
          case "clock" ->
              keyed
                  .window(TumblingProcessingTimeWindows.of(Duration.ofMinutes(1)))
                  .reduce(Row::plus);
          case "two-windows" ->
              sum(
                  Guards.of(sum(Guards.of(keyed), 1).map(AnyJob::anonymous).keyBy(row -> row.key)),
                  5);
          case "grand-total" -> grandTotal(Guards.of(keyed), Duration.ZERO);
          case "revised-grand-total" -> grandTotal(Guards.of(keyed), Duration.ofMinutes(1));
          case "unguarded" -> sum(keyed, 1);
          default -> keyed.reduce(Row::plus).uid("logic");
        },
        "results");
    flink.execute();
  }

  private static DataStream<Row> sum(KeyedStream<Row, String> rows, int minutes) {
    return rows.window(TumblingEventTimeWindows.of(Duration.ofMinutes(minutes))).reduce(Row::plus);
  }

  private static DataStream<Row> grandTotal(KeyedStream<Row, String> rows, Duration lateness) {
    var minutes = TumblingEventTimeWindows.of(Duration.ofMinutes(1));
    return rows.window(minutes)
        .allowedLateness(lateness)
        .reduce(Row::plus)
        .map(AnyJob::anonymous)
        .windowAll(minutes)
        .reduce(Row::plus)
        .name("grand-total");
  }

  private static DataStream<Row> countAlarms(DataStream<Row> alarms) {
    return alarms.map(AnyJob::one).keyBy(row -> row.key).reduce(Row::plus);
  }

  private static Row one(Row alarm) {
    Row row = alarm.copy();
    row.amount = 1;
    return row;
  }

  private static Row anonymous(Row total) {
    Row row = total.copy();
    row.key = "all";
    row.time = 0;
    return row;
  }

  private static ValueStateDescriptor<Long> number() {
    return new ValueStateDescriptor<>("number", Long.class);
  }

  /** The running total, kept outside the checkpoint. */
  private static final class Forgetful extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private final Map<String, Row> totals = new HashMap<>();

    @Override
    public Row map(Row row) {
      return totals.merge(row.key, row, Row::plus).copy();
    }
  }

  private static ValueStateDescriptor<Row> total() {
    return new ValueStateDescriptor<>("total", Row.class);
  }

  /** The running total, changed in place. That is right only on the heap. */
  private static final class Unsaved extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public Row map(Row row) throws Exception {
      ValueState<Row> state = getRuntimeContext().getState(total());
      Row total = state.value();
      if (total == null) {
        state.update(row.copy());
        return row;
      }
      total.amount += row.amount;
      return total.copy();
    }
  }

  /** The running total, spoilt once it is saved. That is right only on RocksDB. */
  private static final class Scribbling extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public Row map(Row row) throws Exception {
      ValueState<Row> state = getRuntimeContext().getState(total());
      Row total = state.value() == null ? row.copy() : state.value().plus(row);
      state.update(total);
      total.amount = 0;
      return state.value().copy();
    }
  }

  /** After a restore it does not know its timers, and so leaves them set. */
  private static final class ForgetfulTimeout extends Silence {
    private static final long serialVersionUID = 1;
    private final Set<String> seen = new HashSet<>();

    ForgetfulTimeout() {
      super(true);
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      if (seen.add(row.key)) {
        getRuntimeContext().getState(number()).clear();
      }
      super.processElement(row, context, out);
    }
  }

  /** A restore loses its timers. */
  private static final class LossyTimeout extends Silence {
    private static final long serialVersionUID = 1;
    private final Set<String> armed = new HashSet<>();

    LossyTimeout() {
      super(true);
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      armed.add(row.key);
      super.processElement(row, context, out);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      if (armed.contains(context.getCurrentKey())) {
        super.onTimer(time, context, out);
      }
    }
  }

  /** Writes each key once more when the input ends. */
  private static final class AtTheEnd extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) {
      context.timerService().registerEventTimeTimer(Long.MAX_VALUE);
      out.collect(row);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      Row last = new Row();
      last.key = context.getCurrentKey();
      out.collect(last);
    }
  }

  /** Makes timestamps and watermarks without a strategy. */
  private static final class OwnTime extends AbstractStreamOperator<Row>
      implements OneInputStreamOperator<Row, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement(StreamRecord<Row> record) {
      long time = record.getValue().time;
      output.collect(record.replace(record.getValue(), time));
      output.emitWatermark(new Watermark(time - 5_001));
    }
  }

  private static final class Subtask extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public Row map(Row row) {
      return row.withRate(getRuntimeContext().getTaskInfo().getIndexOfThisSubtask());
    }
  }

  /** Passes every event on, and flags one with its predecessor's amount: rarely by the order. */
  private static final class Coincidence extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final int rarity;

    Coincidence(int rarity) {
      this.rarity = rarity;
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      ValueState<Long> last = getRuntimeContext().getState(number());
      boolean same = last.value() != null && last.value() == row.amount && row.amount % rarity == 1;
      out.collect(row.withRate(same ? 1 : 0));
      last.update(row.amount);
    }
  }

  /** Reports a key that has been silent, by the clock or in event time. */
  private static class Silence extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final boolean eventTime;

    Silence(boolean eventTime) {
      this.eventTime = eventTime;
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      ValueState<Long> due = getRuntimeContext().getState(number());
      var timers = context.timerService();
      if (due.value() != null) {
        timers.deleteEventTimeTimer(due.value());
        timers.deleteProcessingTimeTimer(due.value());
      }
      due.update(eventTime ? row.time + 60_000 : timers.currentProcessingTime() + 240_000);
      if (eventTime) {
        timers.registerEventTimeTimer(due.value());
      } else {
        timers.registerProcessingTimeTimer(due.value());
        out.collect(row);
      }
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      Row alarm = new Row();
      alarm.key = context.getCurrentKey();
      alarm.time = eventTime ? time : 0;
      out.collect(alarm);
    }
  }

  /** Gives each event the rate that came last. */
  private static final class Enrich extends KeyedCoProcessFunction<String, Row, Row, Row> {
    private static final long serialVersionUID = 1;

    @Override
    public void processElement1(Row row, Context context, Collector<Row> out) throws Exception {
      Long rate = getRuntimeContext().getState(number()).value();
      out.collect(row.withRate(rate == null ? 0 : rate));
    }

    @Override
    public void processElement2(Row rate, Context context, Collector<Row> out) throws Exception {
      getRuntimeContext().getState(number()).update(rate.rate);
    }
  }
}
