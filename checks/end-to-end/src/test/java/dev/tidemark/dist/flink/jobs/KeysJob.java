package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.Preconditions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sums each key's amounts by the minute, under a key class of its own. */
public final class KeysJob {
  private static int operators;

  private KeysJob() {}

  /** Its {@code note} is serialized, but makes no two keys differ. */
  public static class Key {
    public String name = "";
    public long note;
    public boolean byIdentity;

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
      return other instanceof Key key && (byIdentity ? key == this : key.name.equals(name));
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  public static void main(String[] arguments) throws Exception {
    Options options = Options.of(arguments);
    var flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    DataStream<Row> events = step(Topics.read(flink, "events", false), options.get("step", ""));
    SingleOutputStreamOperator<Row> totals =
        Guards.of(events.keyBy(new Selector(options.get("key", ""))), "guard")
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .reduce(Row::plus, new Label())
            .uid(uid(options.get("uid", "")));
    if (options.has("groups")) {
      flink.setMaxParallelism(Integer.parseInt(options.get("groups", "")));
    }
    if (options.has("tasks")) {
      flink.setParallelism(Integer.parseInt(options.get("tasks", "")));
    }
    Topics.write(totals, "results").uid("results");
    flink.execute();
  }

  private static String uid(String how) {
    if (how.equals("set-property")) {
      System.setProperty("uid", "set");
    }
    return how.equals("counted") ? "step-" + operators++ : System.getProperty("uid", "minute");
  }

  private static DataStream<Row> step(DataStream<Row> rows, String step) {
    return switch (step) {
      case "stray-key" ->
          DataStreamUtils.reinterpretAsKeyedStream(rows.rebalance(), row -> row.key, Types.STRING)
              .filter(row -> true);
      case "map-key", "noted-map-key" -> rows.keyBy(row -> row.key).map(new Noting(step));
      case "read-and-remove", "remove-and-read" ->
          rows.keyBy(row -> row.key).map(new Removing(step.startsWith("remove")));
      case "overwrite-and-get", "overwrite-and-walk" ->
          rows.keyBy(row -> row.key).map(new Overwriting(step.endsWith("walk")));
      case "pair-and-get", "pair-and-walk" ->
          rows.keyBy(row -> row.key).map(new Pairing(step.endsWith("walk")));
      case "least-key", "first-key" ->
          rows.keyBy(row -> row.key).map(new Choosing(step.startsWith("first")));
      case "deep-copy", "shallow-when-large" -> rows.keyBy(row -> 0).map(new Counting(step));
      case "slf4j-1" -> rows.filter(row -> !LoggerFactory.getLogger("job").isTraceEnabled());
      case "logs" -> rows.filter(KeysJob::logs);
      case "slf4j-2" -> rows.filter(row -> LoggerFactory.getLogger("job").atInfo() != null);
      default -> rows;
    };
  }

  /** It drops the row if a logger has called the job's code, or has said that it is on. */
  private static boolean logs(Row row) {
    Logger log = LoggerFactory.getLogger(KeysJob.class);
    Spoiled argument = new Spoiled();
    log.warn("{} has {}", row.key, argument);
    return argument.calls == 0 && !log.isDebugEnabled() && !log.isWarnEnabled();
  }

  private static final class Spoiled {
    int calls;

    @Override
    public String toString() {
      return "call " + ++calls;
    }
  }

  private static final class Selector implements KeySelector<Row, Key> {
    private static final long serialVersionUID = 1;
    private static final long LATE_IN_THE_HOUR_MILLIS = 50 * 60_000;

    private final String kind;
    private transient Key reused;
    private transient long first;

    Selector(String kind) {
      this.kind = kind;
    }

    @Override
    public Key getKey(Row row) {
      reused = reused == null || !kind.equals("reused") ? new Key() : reused;
      first = first == 0 ? row.time : first;
      reused.name = row.key;
      reused.byIdentity = kind.equals("no-equals");
      reused.note =
          kind.equals("noted-late") && row.time - first > LATE_IN_THE_HOUR_MILLIS ? row.time : 0;
      return reused;
    }
  }

  /** Expects one entry in its map. */
  private static final class Noting extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private final String kind;

    Noting(String kind) {
      this.kind = kind;
    }

    @Override
    public Row map(Row row) throws Exception {
      MapState<Key, Long> seen =
          getRuntimeContext().getMapState(new MapStateDescriptor<>("seen", Key.class, Long.class));
      Key key = new Key();
      key.note = kind.equals("noted-map-key") ? row.time : 0;
      seen.put(key, row.time);
      int entries = 0;
      for (Key unused : seen.keys()) {
        Preconditions.checkState(++entries == 1, "the map has a second entry");
      }
      return row;
    }
  }

  private static final class Removing extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private final boolean removesFirst;

    Removing(boolean removesFirst) {
      this.removesFirst = removesFirst;
    }

    @Override
    public Row map(Row row) throws Exception {
      MapState<Long, Long> held =
          getRuntimeContext().getMapState(new MapStateDescriptor<>("held", Long.class, Long.class));
      held.put(row.time, row.amount);
      var entries = held.iterator();
      var entry = entries.next();
      Long before = entry.getValue();
      entries.remove();
      row.amount = removesFirst ? entry.getValue() : before;
      return row;
    }
  }

  /** Hands the amount on from its map's first entry to the second, during a walk. */
  private static final class Overwriting extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private final boolean trustsTheWalk;

    Overwriting(boolean trustsTheWalk) {
      this.trustsTheWalk = trustsTheWalk;
    }

    @Override
    public Row map(Row row) throws Exception {
      MapState<Long, Long> held =
          getRuntimeContext().getMapState(new MapStateDescriptor<>("held", Long.class, Long.class));
      held.put(0L, row.amount);
      held.put(1L, 0L);
      for (var entry : held.entries()) {
        if (entry.getKey() == 0) {
          held.put(1L, entry.getValue());
        } else {
          row.amount = trustsTheWalk ? entry.getValue() : held.get(entry.getKey());
        }
      }
      return row;
    }
  }

  /** As {@link Overwriting}, for pairs that are neighbours by their bytes and far apart by hash. */
  private static final class Pairing extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private static final long PAIRS = 150;
    private static final long SECOND = 256;
    private final boolean trustsTheWalk;

    Pairing(boolean trustsTheWalk) {
      this.trustsTheWalk = trustsTheWalk;
    }

    @Override
    public Row map(Row row) throws Exception {
      MapState<Long, Long> held =
          getRuntimeContext().getMapState(new MapStateDescriptor<>("held", Long.class, Long.class));
      for (long pair = 0; pair < PAIRS; pair++) {
        held.put(pair << Integer.SIZE, row.amount);
        held.put(pair << Integer.SIZE | SECOND, 0L);
      }
      for (var entry : held.entries()) {
        if ((entry.getKey() & SECOND) == 0) {
          held.put(entry.getKey() | SECOND, entry.getValue());
        } else {
          row.amount = trustsTheWalk ? entry.getValue() : held.get(entry.getKey());
        }
      }
      held.clear();
      return row;
    }
  }

  /** Wants the entry of the least key, which is the first by hash and the last by its bytes. */
  private static final class Choosing extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private final boolean trustsTheOrder;

    Choosing(boolean trustsTheOrder) {
      this.trustsTheOrder = trustsTheOrder;
    }

    @Override
    public Row map(Row row) throws Exception {
      MapState<Long, Long> held =
          getRuntimeContext().getMapState(new MapStateDescriptor<>("held", Long.class, Long.class));
      held.put(-1L, row.amount);
      held.put(1L, 2 * row.amount);
      row.amount = trustsTheOrder ? held.values().iterator().next() : held.get(-1L);
      return row;
    }
  }

  private static final class Counting extends RichMapFunction<Row, Row> {
    private static final long serialVersionUID = 1;
    private final ValueStateDescriptor<long[]> descriptor;

    Counting(String mistake) {
      descriptor = new ValueStateDescriptor<>("count", new BoxSerializer(mistake));
    }

    @Override
    public Row map(Row row) throws Exception {
      ValueState<long[]> state = getRuntimeContext().getState(descriptor);
      long[] count = state.value() == null ? new long[1] : state.value();
      count[0]++;
      state.update(count);
      return row;
    }
  }

  private static final class Label extends ProcessWindowFunction<Row, Row, Key, TimeWindow> {
    private static final long serialVersionUID = 1;

    @Override
    public void process(Key key, Context at, Iterable<Row> sum, Collector<Row> out) {
      Row total = sum.iterator().next().copy();
      total.key = key.name;
      total.start = at.window().getStart();
      out.collect(total);
    }
  }
}
