package dev.tidemark.dist.flink.jobs;

import com.example.clock.Now;
import java.io.Serializable;
import java.time.Duration;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.util.Collector;

/**
 * Operators whose rows depend on what came before.
 *
 * <ul>
 *   <li>"keeps" is what it remembers: each key's "total", the "ids" that it has seen, a minute's
 *       "last" amount, or the "latest" rate.
 *   <li>"forgets" is by which timers it drops that, "clock" or "event", once a key has been quiet
 *       for "after". With "resets", it writes 0 in its place. With "both", a short timer by the
 *       clock also clears and restores it. With "reading" or "system", it has no timer and reads
 *       Flink's clock or the JDK's.
 *   <li>"rebalanced" lets a key's records take several ways.
 *   <li>"upserts" gives the results a record key, and "audit" adds an output with every event.
 *   <li>"repeats" lists the outputs that are only at least once, and "skips" those that leave out
 *       amounts above 500.
 * </ul>
 */
@SuppressWarnings("SameNameButDifferent") // Each of Flink's functions has its own Context.
public final class MemoryJob {
  private MemoryJob() {}

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(10_000);
    DataStream<Row> events = read(flink, "events", options);
    Timers timers =
        new Timers(
            options.get("forgets", ""),
            Duration.parse(options.get("after", "PT1H")).toMillis(),
            options.get("resets", "").equals("true"));
    DataStream<Row> results =
        switch (options.get("keeps", "total")) {
          case "ids" ->
              events.keyBy(row -> row.rate).process(new Once(timers)).uid("sum").name("sum");
          case "last" ->
              events
                  .keyBy(row -> row.key)
                  .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
                  .reduce((earlier, later) -> later)
                  .uid("sum")
                  .name("sum");
          case "latest" ->
              events
                  .keyBy(row -> row.key)
                  .connect(read(flink, "rates", options).keyBy(row -> row.key))
                  .process(new Latest())
                  .uid("sum")
                  .name("sum");
          default -> events.keyBy(row -> row.key).process(new Total(timers)).uid("sum").name("sum");
        };
    if (options.get("upserts", "").equals("true")) {
      Topics.upsert(results, "results");
    } else {
      write(results, "results", options);
    }
    if (options.get("audit", "").equals("true")) {
      write(events, "audit", options);
    }
    flink.execute();
  }

  private static DataStream<Row> read(
      StreamExecutionEnvironment flink, String topic, Options options) {
    DataStream<Row> rows = Topics.read(flink, topic, false);
    return options.get("rebalanced", "").equals("true") ? rows.rebalance().map(Row::copy) : rows;
  }

  private static void write(DataStream<Row> rows, String topic, Options options) {
    Topics.write(
        options.get("skips", "").contains(topic) ? rows.filter(row -> row.amount <= 500) : rows,
        topic,
        options.get("repeats", "").contains(topic)
            ? DeliveryGuarantee.AT_LEAST_ONCE
            : DeliveryGuarantee.EXACTLY_ONCE);
  }

  private record Timers(String kind, long afterMillis, boolean resets) implements Serializable {}

  /** Each record sets a timer, and only the newest forgets. */
  private abstract static class Forgetful<K> extends KeyedProcessFunction<K, Row, Row> {
    private static final long serialVersionUID = 1;
    private final Timers timers;
    transient ValueState<Long> kept;
    private transient ValueState<Long> due;

    Forgetful(Timers timers) {
      this.timers = timers;
    }

    @Override
    public void open(OpenContext context) {
      kept = getRuntimeContext().getState(new ValueStateDescriptor<>("kept", Long.class));
      due = getRuntimeContext().getState(new ValueStateDescriptor<>("due", Long.class));
    }

    void forgetIfDue(Context context) throws Exception {
      if (timers.kind.equals("reading") || timers.kind.equals("system")) {
        long now =
            timers.kind.equals("system") ? Now.byTheJdk() : Now.byFlink(context.timerService());
        if (due.value() != null && now > due.value()) {
          kept.clear();
        }
        due.update(now + timers.afterMillis);
      }
    }

    void setTimer(Row row, Context context) throws Exception {
      if (timers.kind.equals("both")) {
        context
            .timerService()
            .registerProcessingTimeTimer(context.timerService().currentProcessingTime() + 10_000);
      }
      if (timers.kind.equals("clock") || timers.kind.equals("both")) {
        due.update(context.timerService().currentProcessingTime() + timers.afterMillis);
        context.timerService().registerProcessingTimeTimer(due.value());
      } else if (timers.kind.equals("event")) {
        due.update(Math.max(due.value() == null ? 0 : due.value(), row.time + timers.afterMillis));
        context.timerService().registerEventTimeTimer(due.value());
      }
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      if (time == due.value()) {
        kept.update(timers.resets ? Long.valueOf(0) : null);
      } else if (timers.kind.equals("both")) {
        Long same = kept.value();
        kept.clear();
        kept.update(same);
      }
    }
  }

  private static final class Total extends Forgetful<String> {
    private static final long serialVersionUID = 1;

    Total(Timers timers) {
      super(timers);
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      forgetIfDue(context);
      kept.update((kept.value() == null ? 0 : kept.value()) + row.amount);
      out.collect(TimeSteps.total(row.key, 0, kept.value()));
      setTimer(row, context);
    }
  }

  private static final class Once extends Forgetful<Long> {
    private static final long serialVersionUID = 1;

    Once(Timers timers) {
      super(timers);
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      if (kept.value() == null) {
        kept.update(1L);
        out.collect(row);
        setTimer(row, context);
      }
    }
  }

  private static final class Latest extends KeyedCoProcessFunction<String, Row, Row, Row> {
    private static final long serialVersionUID = 1;
    private transient ValueState<Long> rate;

    @Override
    public void open(OpenContext context) {
      rate = getRuntimeContext().getState(new ValueStateDescriptor<>("rate", Long.class));
    }

    @Override
    public void processElement1(Row row, Context context, Collector<Row> out) throws Exception {
      if (rate.value() != null) {
        out.collect(row.withRate(rate.value()));
      }
    }

    @Override
    public void processElement2(Row row, Context context, Collector<Row> out) throws Exception {
      rate.update(row.rate);
    }
  }
}
