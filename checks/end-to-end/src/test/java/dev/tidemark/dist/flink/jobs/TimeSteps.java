package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/** The steps of {@link TimeJob} that go by timers and clocks. */
@SuppressWarnings("SameNameButDifferent")
final class TimeSteps {
  private TimeSteps() {}

  /** A step is a name, and perhaps a slash and a duration. Most pass every row on. */
  static DataStream<Row> after(DataStream<Row> rows, String step) {
    String[] parts = step.split("/", -1);
    long millis = parts.length > 1 ? Duration.parse(parts[1]).toMillis() : 0;
    return switch (parts[0]) {
      case "hold" -> rows.keyBy(row -> row.key).process(new Hold(millis));
      case "heartbeat" -> rows.keyBy(row -> row.key).process(new Heartbeat(millis));
      case "reminder" -> rows.keyBy(row -> row.key).process(new Reminder(millis));
      case "midnight" -> rows.keyBy(row -> row.key).process(new Midnight(millis));
      case "forget" -> rows.keyBy(row -> row.key).process(new Forget(millis));
      case "backoff" -> rows.keyBy(row -> row.key).process(new Backoff(millis));
      case "delay" -> rows.keyBy(row -> row.key).process(new Delay(millis));
      case "alarm" -> rows.keyBy(row -> row.key).process(new Alarm(millis));
      case "expiring" -> rows.keyBy(row -> row.key).map(new Expiring(millis));
      case "latest" -> rows.keyBy(row -> row.key).reduce((older, newer) -> newer);
      case "slots" -> rows.transform("slots", rows.getType(), new Slots(millis));
      case "hand-off" -> rows.map(new HandOff());
      default -> rows;
    };
  }

  static Row total(String key, long start, long amount) {
    Row row = new Row();
    row.key = key;
    row.start = start;
    row.amount = amount;
    return row;
  }

  static long midnightAfter(long time, long aheadOfUtcMillis) {
    return time - Math.floorMod(time + aheadOfUtcMillis, 86_400_000L) + 86_400_000L;
  }

  /** A sum by the minute, whose timer is so long after the minute's start. */
  static final class Minutes extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;

    private final @Nullable Duration lives;

    Minutes(Duration firesAfter, @Nullable Duration lives) {
      this.lives = lives;
      millis = firesAfter.toMillis() - 1;
    }

    private MapState<Long, Long> sums() {
      MapStateDescriptor<Long, Long> named =
          new MapStateDescriptor<>("sums", Long.class, Long.class);
      if (lives != null) {
        named.enableTimeToLive(StateTtlConfig.newBuilder(lives).build());
      }
      return getRuntimeContext().getMapState(named);
    }

    @Override
    public void processElement(Row event, Context context, Collector<Row> out) throws Exception {
      long start = event.time - Math.floorMod(event.time, 60_000L);
      if (start + 59_999 > context.timerService().currentWatermark()) {
        sums().put(start, Objects.requireNonNullElse(sums().get(start), 0L) + event.amount);
        context.timerService().registerEventTimeTimer(start + millis);
      }
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      Long sum = sums().get(time - millis);
      if (sum != null) {
        out.collect(total(context.getCurrentKey(), time - millis, sum));
      }
      sums().remove(time - millis);
    }
  }

  /** Reports a key at an interval, from its first event on: for ever, or wrongly just once. */
  static final class Reports extends KeyedProcessFunction<String, Row, Row> {
    static final long MILLIS = 600_000;
    private static final long serialVersionUID = 1;
    private final boolean goesOn;

    Reports(boolean goesOn) {
      this.goesOn = goesOn;
    }

    @Override
    public void processElement(Row event, Context context, Collector<Row> out) throws Exception {
      ValueState<Boolean> known =
          getRuntimeContext().getState(new ValueStateDescriptor<>("known", Boolean.class));
      if (known.value() == null) {
        known.update(true);
        context.timerService().registerEventTimeTimer(event.time + MILLIS);
      }
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      out.collect(total(context.getCurrentKey(), time, 0));
      if (goesOn) {
        context.timerService().registerEventTimeTimer(time + MILLIS);
      }
    }
  }

  /** Emits a key's rows some time after the first of them. */
  private static final class Hold extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Hold(long millis) {
      this.millis = millis;
    }

    private ListState<Row> held() {
      return getRuntimeContext().getListState(new ListStateDescriptor<>("held", Row.class));
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      if (!held().get().iterator().hasNext()) {
        context
            .timerService()
            .registerProcessingTimeTimer(context.timerService().currentProcessingTime() + millis);
      }
      held().add(row);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      held().get().forEach(out::collect);
      held().clear();
    }
  }

  /** Emits each row once event time is so far past its own. */
  private static final class Delay extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Delay(long millis) {
      this.millis = millis;
    }

    private MapState<Long, Row> held() {
      return getRuntimeContext()
          .getMapState(new MapStateDescriptor<>("held", Long.class, Row.class));
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      long time = context.timestamp() + millis;
      while (held().contains(time)) {
        time++;
      }
      held().put(time, row);
      context.timerService().registerEventTimeTimer(time);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      out.collect(held().get(time));
      held().remove(time);
    }
  }

  /** Adds a row for each key at the end of each period in which it had one. */
  private static final class Reminder extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Reminder(long millis) {
      this.millis = millis;
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) {
      context
          .timerService()
          .registerEventTimeTimer(row.start - Math.floorMod(row.start, millis) + millis);
      out.collect(row);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      out.collect(total(context.getCurrentKey(), time, 0));
    }
  }

  /** Emits nothing but a row for each key at the end of each local day on which it had one. */
  private static final class Midnight extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long aheadOfUtcMillis;

    Midnight(long aheadOfUtcMillis) {
      this.aheadOfUtcMillis = aheadOfUtcMillis;
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) {
      context.timerService().registerEventTimeTimer(midnightAfter(row.start, aheadOfUtcMillis));
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      out.collect(total(context.getCurrentKey(), time, 0));
    }
  }

  /** Each row sets a timer for its own time, which moves the one that would forget a quiet key. */
  private static final class Forget extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Forget(long millis) {
      this.millis = millis;
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) {
      context.timerService().registerEventTimeTimer(context.timestamp());
      out.collect(row);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      ValueState<Long> due =
          getRuntimeContext().getState(new ValueStateDescriptor<>("due", Long.class));
      if (Objects.equals(due.value(), time)) {
        due.clear();
        return;
      }
      if (due.value() != null) {
        context.timerService().deleteEventTimeTimer(due.value());
      }
      due.update(time + millis);
      context.timerService().registerEventTimeTimer(time + millis);
    }
  }

  /** Has an event-time timer that sets itself again. */
  private static final class Heartbeat extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Heartbeat(long millis) {
      this.millis = millis;
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) {
      context
          .timerService()
          .registerEventTimeTimer(row.start - Math.floorMod(row.start, millis) + millis);
      out.collect(row);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) {
      context.timerService().registerEventTimeTimer(time + millis);
    }
  }

  /** From a key's first row on, has a timer whose wait doubles from a minute up to a limit. */
  private static final class Backoff extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long limitMillis;

    Backoff(long limitMillis) {
      this.limitMillis = limitMillis;
    }

    private ValueState<Long> waited() {
      return getRuntimeContext().getState(new ValueStateDescriptor<>("waited", Long.class));
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      if (waited().value() == null) {
        waited().update(60_000L);
        context.timerService().registerEventTimeTimer(context.timestamp() + 60_000);
      }
      out.collect(row);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      waited().update(Math.min(limitMillis, 2 * waited().value()));
      context.timerService().registerEventTimeTimer(time + waited().value());
    }
  }

  /** Sets one processing-time timer, at a key's fifth row. */
  private static final class Alarm extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Alarm(long millis) {
      this.millis = millis;
    }

    @Override
    public void processElement(Row row, Context context, Collector<Row> out) throws Exception {
      ValueState<Long> seen =
          getRuntimeContext().getState(new ValueStateDescriptor<>("seen", Long.class));
      seen.update(Objects.requireNonNullElse(seen.value(), 0L) + 1);
      if (seen.value() == 5) {
        context
            .timerService()
            .registerProcessingTimeTimer(context.timerService().currentProcessingTime() + millis);
      }
      out.collect(row);
    }
  }

  /** Reads and writes a state with a time to live. */
  private static final class Expiring extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;

    Expiring(long millis) {
      this.millis = millis;
    }

    @Override
    public Row map(Row row) throws Exception {
      ValueStateDescriptor<Long> named = new ValueStateDescriptor<>("total", Long.class);
      named.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofMillis(millis)).build());
      ValueState<Long> total = getRuntimeContext().getState(named);
      total.update(Objects.requireNonNullElse(total.value(), 0L) + row.amount);
      return row;
    }
  }

  /** Keeps rows in slots, which are named by the time at which a tick is due. */
  private static final class Slots extends AbstractStreamOperator<Row>
      implements OneInputStreamOperator<Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;
    private final Map<Long, List<Row>> slots = new TreeMap<>();
    private long nextMillis;

    Slots(long millis) {
      this.millis = millis;
    }

    @Override
    public void open() {
      nextMillis = getProcessingTimeService().getCurrentProcessingTime() + millis;
      Future<?> unused = getProcessingTimeService().scheduleAtFixedRate(this::tick, millis, millis);
    }

    private void tick(long dueMillis) {
      slots
          .getOrDefault(dueMillis, List.of())
          .forEach(row -> output.collect(new StreamRecord<>(row)));
      slots.remove(dueMillis);
      nextMillis += millis;
    }

    @Override
    public void processElement(StreamRecord<Row> record) {
      slots.computeIfAbsent(nextMillis, first -> new ArrayList<>()).add(record.getValue());
    }
  }
}
