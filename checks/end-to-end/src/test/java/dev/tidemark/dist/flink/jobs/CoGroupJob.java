package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import java.util.List;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;

/** Counts two topics' events together, with {@code coGroup} or as the manual rewrites that. */
public final class CoGroupJob {
  private CoGroupJob() {}

  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    DataStream<Row> orders = Topics.read(flink, "orders", false);
    DataStream<Row> payments = Topics.read(flink, "payments", false);
    var minutes = TumblingEventTimeWindows.of(Duration.ofMinutes(1));
    DataStream<Row> counts =
        Options.of(arguments).has("guarded")
            ? Guards.of(orders.union(payments).keyBy(row -> row.key), "guard")
                .window(minutes)
                .apply(
                    (String key, TimeWindow window, Iterable<Row> rows, Collector<Row> out) ->
                        out.collect(count(List.of(rows))),
                    Types.POJO(Row.class))
            : orders
                .coGroup(payments)
                .where(row -> row.key, Types.STRING)
                .equalTo(row -> row.key, Types.STRING)
                .window(minutes)
                .apply(
                    (one, other, out) -> out.collect(count(List.of(one, other))),
                    Types.POJO(Row.class));
    counts.getTransformation().setUid("count");
    Topics.write(counts, "results");
    flink.execute();
  }

  private static Row count(List<Iterable<Row>> sides) {
    Row total = new Row();
    total.count = 0;
    for (Iterable<Row> side : sides) {
      for (Row row : side) {
        total.key = row.key;
        total.count++;
      }
    }
    return total;
  }
}
