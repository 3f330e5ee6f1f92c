package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** Adds each ten seconds up under a salted key, and then sums those by the minute. */
public final class SlicingJob {
  private static final long SLICE_MILLIS = 10_000;

  private SlicingJob() {}

  public static void main(String[] arguments) throws Exception {
    String way = Options.of(arguments).get("way", "");
    var flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    DataStream<Row> slices =
        Topics.read(flink, "events", false)
            .keyBy(row -> row.key + "/" + row.amount % 2)
            .process(new Slices(way));
    if (way.equals("reassigns")) {
      slices =
          slices.assignTimestampsAndWatermarks(
              WatermarkStrategy.<Row>forBoundedOutOfOrderness(Duration.ofMinutes(1))
                  .withIdleness(Duration.ofMinutes(2))
                  .withTimestampAssigner((sum, stamp) -> sum.time));
    }
    Topics.write(
        Guards.of(slices.keyBy(row -> row.key))
            .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
            .allowedLateness(Duration.ofMinutes(2))
            .reduce(Row::plus, new Start(way))
            .uid("sums"),
        "results");
    flink.execute();
  }

  /** Keeps its sums in one of several ways, some of them wrong. */
  private static final class Slices extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;
    private final String way;

    Slices(String way) {
      this.way = way;
    }

    private <T> MapState<Long, T> state(String name, TypeInformation<T> type) {
      return getRuntimeContext().getMapState(new MapStateDescriptor<>(name, Types.LONG, type));
    }

    private MapState<Long, Row> sums() {
      return state("sums", TypeInformation.of(Row.class));
    }

    private MapState<Long, Map<Long, Row>> sumsInOne() {
      return state("all", Types.MAP(Types.LONG, TypeInformation.of(Row.class)));
    }

    private MapState<Long, List<Row>> lists() {
      return state("lists", Types.LIST(TypeInformation.of(Row.class)));
    }

    @Override
    public void processElement(
        Row row, KeyedProcessFunction<String, Row, Row>.Context context, Collector<Row> out)
        throws Exception {
      long stamp = Math.floorDiv(row.time, SLICE_MILLIS) * SLICE_MILLIS + SLICE_MILLIS - 1;
      if (way.equals("passes-late") && stamp <= context.timerService().currentWatermark()) {
        out.collect(row);
        return;
      }
      if (way.equals("drops-large") && row.amount > 95) {
        return;
      }
      stamp += way.equals("stamps-the-end") ? 1 : 0;
      context.timerService().registerEventTimeTimer(stamp);
      switch (way) {
        case "numbers" -> {
          add(state("amounts", Types.LONG), stamp, row.amount);
          add(state("counts", Types.LONG), stamp, 1);
        }
        case "one-value" -> {
          Map<Long, Row> all = sumsInOne().contains(0L) ? sumsInOne().get(0L) : new HashMap<>();
          all.merge(stamp, row, Row::plus);
          sumsInOne().put(0L, all);
        }
        case "lists" -> {
          List<Row> list = lists().contains(stamp) ? lists().get(stamp) : new ArrayList<>();
          list.add(row);
          lists().put(stamp, list);
        }
        default -> add(stamp, row, out);
      }
    }

    private static void add(MapState<Long, Long> sums, long stamp, long term) throws Exception {
      sums.put(stamp, sums.contains(stamp) ? sums.get(stamp) + term : term);
    }

    private void add(long stamp, Row row, Collector<Row> out) throws Exception {
      Row before = sums().get(stamp);
      Row sum = before == null ? row.copy() : before.plus(row);
      if (way.equals("in-place") && before != null) {
        before.amount = sum.amount;
        before.count = sum.count;
      } else if (way.equals("batches") && sum.count == 3) {
        out.collect(sum);
        sums().remove(stamp);
      } else {
        sum.amount = way.equals("caps") ? Math.min(sum.amount, 150) : sum.amount;
        sums().put(stamp, sum);
      }
    }

    @Override
    public void onTimer(
        long stamp,
        KeyedProcessFunction<String, Row, Row>.OnTimerContext context,
        Collector<Row> out)
        throws Exception {
      switch (way) {
        case "numbers" -> {
          Row sum = new Row();
          sum.key = context.getCurrentKey().substring(0, context.getCurrentKey().indexOf('/'));
          sum.amount = state("amounts", Types.LONG).get(stamp);
          sum.count = state("counts", Types.LONG).get(stamp);
          out.collect(sum);
          state("amounts", Types.LONG).remove(stamp);
          state("counts", Types.LONG).remove(stamp);
        }
        case "lists" -> {
          out.collect(lists().get(stamp).stream().reduce(Row::plus).orElseThrow());
          lists().remove(stamp);
        }
        case "one-value" -> out.collect(sumsInOne().get(0L).remove(stamp));
        case "walks" -> {
          for (var entries = sums().iterator(); entries.hasNext(); ) {
            var entry = entries.next();
            if (entry.getKey() == stamp) {
              out.collect(entry.getValue());
              entries.remove();
            }
          }
        }
        default -> {
          if (sums().contains(stamp)) {
            out.collect(sums().get(stamp).copy());
          }
          if (!way.equals("never-clears")) {
            sums().remove(stamp);
          }
        }
      }
    }
  }

  private static final class Start extends ProcessWindowFunction<Row, Row, String, TimeWindow> {
    private static final long serialVersionUID = 1;
    private final String way;
    private int rows;

    Start(String way) {
      this.way = way;
    }

    @Override
    public void process(String key, Context at, Iterable<Row> sum, Collector<Row> out) {
      if (way.equals("runs-out-of-heap") && ++rows == 12) {
        Arrays.fill(new long[Integer.MAX_VALUE], 1);
      }
      Row total = sum.iterator().next().copy();
      total.start = at.window().getStart();
      out.collect(total);
    }
  }
}
