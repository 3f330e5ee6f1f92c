package dev.tidemark.dist.flink.jobs;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.SimpleDateFormat;
import java.time.Duration;
import java.util.Date;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/**
 * Each key's least amount by the minute. The option {@code mistake} chooses one that only a cluster
 * would show. With none, the job takes the right way round each of them.
 */
@SuppressWarnings({"DateFormatConstant", "JavaUtilDate"}) // They are among the mistakes.
public final class ClusterJob {
  private ClusterJob() {}

  public static void main(String[] arguments) throws Exception {
    String mistake = Options.of(arguments).get("mistake", "");
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    if (mistake.equals("cached-state")) {
      flink.configure(Configuration.fromMap(Map.of("state.backend.type", "hashmap")));
      Topics.write(
          Topics.read(flink, "events", false)
              .keyBy(row -> row.key)
              .process(new CachedSum())
              .name("running"),
          "results");
      flink.execute();
      return;
    }
    DataStream<Row> events =
        Topics.read(flink, "events", false)
            .map(row -> row.withRate(nowMillis(mistake)))
            .keyBy(row -> row.key)
            .filter(row -> isFresh(nowMillis(mistake) - row.rate, mistake));
    int salt = mistake.equals("random-in-main") ? new Random().nextInt() : 0;
    DataStream<Row> totals =
        Guards.of(events.keyBy(new ByKey(salt, mistake.equals("key-bytes"))))
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .process(new Least(mistake.equals("map-order")));
    if (mistake.equals("object-reuse")) {
      flink.getConfig().enableObjectReuse();
      Topics.write(totals.map(ClusterJob::negate).name("negate"), "negated");
    }
    Topics.write(
        totals.map(new Spell(mistake)),
        "results",
        mistake.equals("unflushed") ? DeliveryGuarantee.NONE : DeliveryGuarantee.EXACTLY_ONCE);
    flink.execute();
  }

  private static long nowMillis(String mistake) {
    return mistake.equals("nano-time") ? System.nanoTime() / 1_000_000 : System.currentTimeMillis();
  }

  private static boolean isFresh(long ageMillis, String mistake) {
    return mistake.equals("clock-skew")
        ? ageMillis >= 0
        : Math.abs(ageMillis) < Duration.ofDays(1).toMillis();
  }

  private static Row negate(Row row) {
    row.amount = -row.amount;
    return row;
  }

  /** Its equals leaves out a field that is serialized. */
  public static final class Key {
    public String name = "";
    public long note;

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key && key.name.equals(name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  private record ByKey(int salt, boolean noted) implements KeySelector<Row, Key> {
    @Override
    public Key getKey(Row row) {
      Key key = new Key();
      key.name = row.key + salt;
      key.note = noted ? row.amount : 0;
      return key;
    }
  }

  private static final class Least extends ProcessWindowFunction<Row, Row, Key, TimeWindow> {
    private final boolean trustsOrder;

    Least(boolean trustsOrder) {
      this.trustsOrder = trustsOrder;
    }

    @Override
    public void process(
        Key key,
        ProcessWindowFunction<Row, Row, Key, TimeWindow>.Context context,
        Iterable<Row> events,
        Collector<Row> out)
        throws Exception {
      Row total = events.iterator().next().copy();
      total.start = context.window().getStart();
      events.forEach(event -> total.amount = Math.min(total.amount, event.amount));
      if (trustsOrder) {
        MapState<Long, Long> seen =
            context
                .windowState()
                .getMapState(new MapStateDescriptor<>("seen", Types.LONG, Types.LONG));
        for (Row event : events) {
          seen.put(event.amount, event.time);
        }
        total.amount = seen.keys().iterator().next();
        for (long amount : seen.keys()) {
          seen.remove(amount);
        }
      }
      out.collect(total);
    }
  }

  /** Only its mistakes touch a static field that is not inert. */
  private static final class Spell extends RichMapFunction<Row, Row> {
    private static final Map<String, SimpleDateFormat> FORMATS = new ConcurrentHashMap<>();
    private static final Row SCRATCH = new Row();
    private static final ThreadLocal<StringBuilder> BUFFER =
        ThreadLocal.withInitial(StringBuilder::new);
    private static long factor = 1;
    private static final Map<String, Long> LATEST = new HashMap<>();
    private final String mistake;

    Spell(String mistake) {
      this.mistake = mistake;
    }

    @Override
    public void open(OpenContext context) {
      if (mistake.equals("static-assigned")
          && getRuntimeContext().getTaskInfo().getIndexOfThisSubtask() == 0) {
        factor = 2;
      }
    }

    @Override
    public Row map(Row total) {
      Charset charset =
          mistake.equals("charset") ? Charset.defaultCharset() : StandardCharsets.UTF_8;
      BUFFER.get().setLength(0);
      Row row = total.withRate(mistake.equals("static-assigned") ? factor : 1);
      row.key = new String(row.key.getBytes(charset), StandardCharsets.UTF_8);
      row.count = 4;
      if (mistake.equals("static-format")) {
        row.count = Unlocked.YEAR.format(new Date(row.start)).length();
      } else if (mistake.equals("static-map")) {
        LATEST.put(row.key, row.start);
      } else if (mistake.equals("static-object")) {
        SCRATCH.amount = row.amount;
      } else if (mistake.equals("static-if-negative") && row.amount < 0) {
        SCRATCH.amount = -row.amount;
        row.amount = SCRATCH.amount;
      } else if (mistake.equals("cached-format")) {
        row.count = formatOf("yyyy").format(new Date(row.start)).length();
      } else if (mistake.equals("thread-local")) {
        Tenant.NAME.set(row.key);
      }
      return row;
    }

    private static SimpleDateFormat formatOf(String pattern) {
      return FORMATS.computeIfAbsent(pattern, text -> new SimpleDateFormat(text, Locale.ROOT));
    }
  }

  /** Changes an object that a snapshot in progress still holds. Losing the cache does no harm. */
  private static final class CachedSum extends KeyedProcessFunction<String, Row, Row> {
    private final Map<String, Row> cache = new HashMap<>();
    private transient ValueState<Row> state;

    @Override
    public void open(OpenContext context) {
      state = getRuntimeContext().getState(new ValueStateDescriptor<>("sum", Row.class));
    }

    @Override
    public void processElement(
        Row event, KeyedProcessFunction<String, Row, Row>.Context context, Collector<Row> out)
        throws Exception {
      if (!cache.containsKey(event.key)) {
        cache.put(event.key, Objects.requireNonNullElseGet(state.value(), Row::new));
      }
      Row sum = cache.get(event.key);
      sum.key = event.key;
      sum.amount += event.amount;
      state.update(sum);
      out.collect(sum.copy());
    }
  }

  private static final class Tenant {
    static final ThreadLocal<String> NAME = new ThreadLocal<>();
  }

  private static final class Unlocked {
    static final SimpleDateFormat YEAR = new SimpleDateFormat("yyyy", Locale.ROOT);
  }
}
