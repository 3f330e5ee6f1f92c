package dev.tidemark.dist.flink.jobs;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;

/** Joins that release several records at once. Their rows keep an id, in "count". */
final class HeldJoins {
  private HeldJoins() {}

  private abstract static class Join extends KeyedCoProcessFunction<String, Row, Row, Row> {
    private static final long serialVersionUID = 1;
    private final boolean wrong;

    Join(boolean wrong) {
      this.wrong = wrong;
    }

    ListState<Row> rows(String name) {
      return getRuntimeContext().getListState(new ListStateDescriptor<>(name, Row.class));
    }

    Row joined(Row event, long rate) {
      Row row = event.withRate(wrong && event.amount == 7 ? rate + 1 : rate);
      row.time = 0;
      return row;
    }
  }

  /** An event waits for its key's first rate. */
  static final class Latest extends Join {
    private static final long serialVersionUID = 1;

    Latest(boolean wrong) {
      super(wrong);
    }

    @Override
    public void processElement1(Row event, Context context, Collector<Row> out) throws Exception {
      Iterator<Row> rates = rows("rates").get().iterator();
      if (rates.hasNext()) {
        out.collect(joined(event, rates.next().rate));
      } else {
        rows("events").add(event);
      }
    }

    @Override
    public void processElement2(Row rate, Context context, Collector<Row> out) throws Exception {
      rows("rates").update(List.of(rate));
      rows("events").get().forEach(event -> out.collect(joined(event, rate.rate)));
      rows("events").clear();
    }
  }

  /** Any timer releases all events that the watermark has passed, in the order of their times. */
  static final class AsOf extends Join {
    private static final long serialVersionUID = 1;

    AsOf(boolean wrong) {
      super(wrong);
    }

    @Override
    public void processElement1(Row event, Context context, Collector<Row> out) throws Exception {
      rows("events").add(event);
      context.timerService().registerEventTimeTimer(event.time);
    }

    @Override
    public void processElement2(Row rate, Context context, Collector<Row> out) throws Exception {
      rows("rates").add(rate);
    }

    @Override
    public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
      List<Row> rest = new ArrayList<>();
      for (Row event :
          StreamSupport.stream(rows("events").get().spliterator(), false)
              .sorted(Comparator.comparingLong(row -> row.time))
              .toList()) {
        if (event.time > context.timerService().currentWatermark()) {
          rest.add(event);
        } else {
          long newest =
              StreamSupport.stream(rows("rates").get().spliterator(), false)
                  .filter(rate -> rate.time <= event.time)
                  .reduce((best, next) -> next.time >= best.time ? next : best)
                  .map(rate -> rate.rate)
                  .orElse(0L);
          Row row = joined(event, newest);
          row.time = event.time;
          out.collect(row);
        }
      }
      rows("events").update(rest);
    }
  }
}
