package dev.tidemark.bench.roofline;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import org.apache.flink.api.common.functions.DefaultOpenContext;
import org.apache.flink.api.common.functions.Function;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.functions.util.FunctionUtils;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.streaming.api.TimerService;
import org.jspecify.annotations.Nullable;

/** One function's state and event-time timers. A key is looked up once for each record. */
@SuppressWarnings("unchecked")
final class Keyed implements TimerService {
  private static final int MOST_STATES = 4;

  /** All that one key holds. */
  private static final class Row {
    final Object key;
    final @Nullable Object[] states = new Object[MOST_STATES];
    final LongSet timers = new LongOpenHashSet(0);

    Row(Object key) {
      this.key = key;
    }
  }

  private record Timer(long time, Row row) {}

  interface Alarm {
    void ring(long time) throws Exception;
  }

  private final Map<Object, Row> rows = new HashMap<>();
  private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::time));
  private final Map<String, Object> byName = new HashMap<>();
  private Row row = new Row("");
  private long watermark = Long.MIN_VALUE;

  <F extends Function> F opened(F function) throws Exception {
    FunctionUtils.setFunctionRuntimeContext(function, store(RuntimeContext.class));
    FunctionUtils.openFunction(function, DefaultOpenContext.INSTANCE);
    return function;
  }

  <S> S store(Class<S> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (self, method, given) ->
                byName.computeIfAbsent(
                    ((StateDescriptor<?, ?>) given[0]).getName(),
                    name -> new State(byName.size()))));
  }

  void select(Object key) {
    row = rows.computeIfAbsent(key, Row::new);
  }

  Object key() {
    return row.key;
  }

  void forget(Object key) {
    rows.remove(key);
  }

  void advance(long to, Alarm alarm) throws Exception {
    watermark = to;
    while (!timers.isEmpty() && timers.element().time <= to) {
      Timer timer = timers.remove();
      row = timer.row;
      if (row.timers.remove(timer.time)) {
        alarm.ring(timer.time);
      }
    }
  }

  @Override
  public long currentProcessingTime() {
    return watermark;
  }

  @Override
  public long currentWatermark() {
    return watermark;
  }

  @Override
  public void registerEventTimeTimer(long time) {
    if (row.timers.add(time)) {
      timers.add(new Timer(time, row));
    }
  }

  @Override
  public void deleteEventTimeTimer(long time) {
    row.timers.remove(time);
  }

  @Override
  public void registerProcessingTimeTimer(long time) {}

  @Override
  public void deleteProcessingTimeTimer(long time) {}

  private final class State
      implements ValueState<Object>, ListState<Object>, MapState<Object, Object> {
    private final int place;

    State(int place) {
      this.place = place;
    }

    private <T> T held(Supplier<T> empty) {
      Object held = value();
      if (held == null) {
        held = empty.get();
        row.states[place] = held;
      }
      return (T) held;
    }

    private Map<Object, Object> map() {
      return held(HashMap::new);
    }

    @Override
    public @Nullable Object value() {
      return row.states[place];
    }

    @Override
    public void update(Object value) {
      row.states[place] = value;
    }

    @Override
    public void update(List<Object> values) {
      row.states[place] = new ArrayList<>(values);
    }

    @Override
    public void clear() {
      row.states[place] = null;
    }

    @Override
    public List<Object> get() {
      return held(ArrayList::new);
    }

    @Override
    public @Nullable Object get(Object key) {
      return map().get(key);
    }

    @Override
    public void add(Object value) {
      get().add(value);
    }

    @Override
    public void addAll(List<Object> values) {
      get().addAll(values);
    }

    @Override
    public void put(Object key, Object value) {
      map().put(key, value);
    }

    @Override
    public void putAll(Map<Object, Object> entries) {
      map().putAll(entries);
    }

    @Override
    public void remove(Object key) {
      map().remove(key);
    }

    @Override
    public boolean contains(Object key) {
      return map().containsKey(key);
    }

    @Override
    public Iterable<Map.Entry<Object, Object>> entries() {
      return map().entrySet();
    }

    @Override
    public Iterable<Object> keys() {
      return map().keySet();
    }

    @Override
    public Iterable<Object> values() {
      return map().values();
    }

    @Override
    public Iterator<Map.Entry<Object, Object>> iterator() {
      return entries().iterator();
    }

    @Override
    public boolean isEmpty() {
      return map().isEmpty();
    }
  }
}
