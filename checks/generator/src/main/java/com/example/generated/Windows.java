package com.example.generated;

import dev.tidemark.guard.Timeline;
import dev.tidemark.guard.WatermarkGuard;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.KeyedStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.datastream.WindowedStream;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.EventTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.ProcessingTimeSessionWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.SlidingProcessingTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.TumblingProcessingTimeWindows;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/** Totals by Flink's own windows, which add as records come or, if {@code buffered}, keep them. */
final class Windows {
  private static final OutputTag<Item> LATE = new OutputTag<>("late", Types.POJO(Item.class));

  private Windows() {}

  static <K> DataStream<Item> over(KeyedStream<Item, K> items, Terms terms, Topics topics) {
    WindowedStream<Item, K, TimeWindow> windows =
        WatermarkGuard.of(items, terms.name + "-guard", Timeline.named("first").droppingLate())
            .window(assigner(terms))
            .allowedLateness(terms.millis("lateness"));
    if (terms.has("late")) {
      windows = windows.sideOutputLateData(LATE);
    }
    if (terms.has("any-timer")) {
      windows = windows.trigger(new AtAnyTimer());
    }
    SingleOutputStreamOperator<Item> totals =
        terms.has("buffered")
            ? windows.process(new Bounds<>(false, terms))
            : windows.aggregate(new Sum(), new Bounds<>(true, terms));
    if (terms.has("late")) {
      topics.write(
          totals.getSideOutput(LATE),
          new Terms("late delivery=EXACTLY_ONCE fields=" + terms.text("late")));
    }
    return totals.uid(terms.name);
  }

  private static WindowAssigner<Object, TimeWindow> assigner(Terms terms) {
    if (terms.has("clock")) {
      return switch (terms.text("kind")) {
        case "SESSION" -> ProcessingTimeSessionWindows.withGap(terms.millis("size"));
        case "SLIDING" ->
            SlidingProcessingTimeWindows.of(terms.millis("size"), terms.millis("slide"));
        default -> TumblingProcessingTimeWindows.of(terms.millis("size"));
      };
    }
    return switch (terms.text("kind")) {
      case "SESSION" -> EventTimeSessionWindows.withGap(terms.millis("size"));
      case "SLIDING" -> SlidingEventTimeWindows.of(terms.millis("size"), terms.millis("slide"));
      default -> TumblingEventTimeWindows.of(terms.millis("size"));
    };
  }

  private static final class Sum implements AggregateFunction<Item, Item, Item> {
    private static final long serialVersionUID = 1;

    @Override
    public Item createAccumulator() {
      return new Item();
    }

    @Override
    public Item add(Item item, Item total) {
      return total.add(item);
    }

    @Override
    public Item getResult(Item total) {
      return total;
    }

    @Override
    public Item merge(Item one, Item other) {
      return one.add(other, other.events);
    }
  }

  private static final class Bounds<K> extends ProcessWindowFunction<Item, Item, K, TimeWindow> {
    private static final long serialVersionUID = 1;

    private final boolean summed;
    private final boolean skips;
    private final @Nullable Terms filter;

    Bounds(boolean summed, Terms terms) {
      skips = terms.has("skips");
      filter = terms.has("keeps") ? new Terms(terms.text("keeps").replace(';', ' ')) : null;
      this.summed = summed;
    }

    @Override
    public void process(K key, Context context, Iterable<Item> items, Collector<Item> out) {
      Item total = new Item();
      for (Item item : items) {
        if (filter == null || Formula.apply(filter, item) != null) {
          total.add(item, summed ? item.events : skips && item.qty % 7 == 0 ? 0 : 1);
        }
      }
      if (filter != null && total.events == 0) {
        return;
      }
      total.opens = context.window().getStart();
      total.closes = context.window().getEnd();
      out.collect(total);
    }
  }
}
