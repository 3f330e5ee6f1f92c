package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/** Passes its rows on, and keeps them in states that it clears in different ways, or never. */
public final class HoardingJob {
  private HoardingJob() {}

  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    Topics.write(
        Topics.read(flink, "events", false)
            .keyBy(row -> row.key)
            .process(new Hoard())
            .name("hoard"),
        "results");
    flink.execute();
  }

  private static final class Hoard extends KeyedProcessFunction<String, Row, Row> {
    private static final long serialVersionUID = 1;

    private static MapStateDescriptor<Long, Long> map(String name) {
      return new MapStateDescriptor<>(name, Long.class, Long.class);
    }

    private ValueState<String> text(String name) {
      return getRuntimeContext().getState(new ValueStateDescriptor<>(name, String.class));
    }

    @Override
    public void processElement(
        Row event, KeyedProcessFunction<String, Row, Row>.Context context, Collector<Row> out)
        throws Exception {
      long time = context.timestamp();
      MapStateDescriptor<Long, Long> expiring = map("expiring");
      expiring.enableTimeToLive(StateTtlConfig.newBuilder(Duration.ofDays(1)).build());
      getRuntimeContext().getMapState(expiring).put(time, time);
      getRuntimeContext().getMapState(map("unpruned")).put(time, time);
      getRuntimeContext().getMapState(map("pruned")).put(time, time);
      context.timerService().registerEventTimeTimer(time + Duration.ofDays(1).toMillis());
      text("appended").update(text("appended").value() + "x");
      text("latest").update(event.key);
      out.collect(event);
    }

    @Override
    public void onTimer(
        long due, KeyedProcessFunction<String, Row, Row>.OnTimerContext context, Collector<Row> out)
        throws Exception {
      getRuntimeContext().getMapState(map("pruned")).remove(due - Duration.ofDays(1).toMillis());
    }
  }
}
