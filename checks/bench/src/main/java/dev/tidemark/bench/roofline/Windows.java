package dev.tidemark.bench.roofline;

import static dev.tidemark.bench.roofline.BareJob.field;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.state.AggregatingStateDescriptor;
import org.apache.flink.api.common.state.KeyedStateStore;
import org.apache.flink.streaming.api.windowing.assigners.MergingWindowAssigner;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.streaming.runtime.operators.windowing.functions.InternalWindowFunction;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/** Event-time windows that aggregate. A key's open ones are a short list, newest last. */
final class Windows implements InternalWindowFunction.InternalWindowContext {
  private static final class Pane {
    final Object key;
    final List<Pane> siblings;
    TimeWindow window;
    Object sum;
    boolean merged;

    Pane(Object key, List<Pane> siblings, TimeWindow window, Object sum) {
      this.key = key;
      this.siblings = siblings;
      this.window = window;
      this.sum = sum;
    }
  }

  private static final WindowAssigner.WindowAssignerContext CLOCK =
      new WindowAssigner.WindowAssignerContext() {
        @Override
        public long getCurrentProcessingTime() {
          return 0;
        }
      };

  private final WindowAssigner<Object, TimeWindow> assigner;
  private final AggregateFunction<Object, Object, Object> sums;
  private final InternalWindowFunction<Object, Object, Object, TimeWindow> function;
  private final long lateness;
  private final @Nullable OutputTag<?> late;
  private final Outlet out;
  private final Map<Object, List<Pane>> byKey = new HashMap<>();
  private final NavigableMap<Long, List<Pane>> byEnd = new TreeMap<>();
  private final Keyed state = new Keyed();
  private final KeyedStateStore store = state.store(KeyedStateStore.class);
  private Pane firing = new Pane("", List.of(), new TimeWindow(0, 0), "");
  private long watermark = Long.MIN_VALUE;

  Windows(Object operator, Outlet out) throws Exception {
    this.out = out;
    assigner = field(operator, "windowAssigner");
    AggregatingStateDescriptor<Object, Object, Object> held =
        field(operator, "windowStateDescriptor");
    sums = held.getAggregateFunction();
    function = state.opened(field(operator, "userFunction"));
    lateness = field(operator, "allowedLateness");
    late = field(operator, "lateDataOutputTag");
  }

  void add(Object key, Object record, long time) throws Exception {
    for (TimeWindow window : assigner.assignWindows(record, time, CLOCK)) {
      if (window.maxTimestamp() + lateness > watermark) {
        Pane pane = paneOf(key, window);
        pane.sum = sums.add(record, pane.sum);
        if (pane.window.maxTimestamp() <= watermark) {
          fire(pane);
        }
      } else if (late != null) {
        out.at(time).side(late).collect(record);
      }
    }
  }

  private Pane paneOf(Object key, TimeWindow window) {
    List<Pane> open = byKey.computeIfAbsent(key, none -> new ArrayList<>(2));
    boolean merges = assigner instanceof MergingWindowAssigner;
    Pane own = null;
    for (int at = open.size() - 1; at >= 0; at--) {
      Pane pane = open.get(at);
      if (!merges && pane.window.equals(window)) {
        return pane;
      }
      if (merges && pane.window.intersects(window)) {
        if (own == null) {
          own = pane;
        } else {
          own.sum = sums.merge(own.sum, pane.sum);
          open.remove(at).merged = true;
        }
        own.window = own.window.cover(pane.window).cover(window);
      }
    }
    if (own == null) {
      own = new Pane(key, open, window, sums.createAccumulator());
      open.add(own);
      schedule(own);
    }
    return own;
  }

  private void schedule(Pane pane) {
    byEnd.computeIfAbsent(pane.window.maxTimestamp(), none -> new ArrayList<>(1)).add(pane);
  }

  void advance(long to) throws Exception {
    long from = watermark;
    watermark = to;
    for (var due = byEnd.higherEntry(from);
        due != null && due.getKey() <= to;
        due = byEnd.higherEntry(due.getKey())) {
      for (Pane pane : due.getValue()) {
        if (!pane.merged && pane.window.maxTimestamp() > due.getKey()) {
          schedule(pane);
        } else if (!pane.merged) {
          fire(pane);
        }
      }
    }
    while (!byEnd.isEmpty() && byEnd.firstKey() + lateness <= to) {
      for (Pane pane : byEnd.pollFirstEntry().getValue()) {
        if (pane.window.maxTimestamp() + lateness <= to) {
          pane.siblings.remove(pane);
          state.forget(pane);
        }
      }
    }
  }

  private void fire(Pane pane) throws Exception {
    firing = pane;
    function.process(
        pane.key, pane.window, this, sums.getResult(pane.sum), out.at(pane.window.maxTimestamp()));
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
  public KeyedStateStore windowState() {
    state.select(firing);
    return store;
  }

  @Override
  public KeyedStateStore globalState() {
    state.select(firing.key);
    return store;
  }

  @Override
  public <X> void output(OutputTag<X> tag, X record) {
    out.side(tag).collect(record);
  }
}
