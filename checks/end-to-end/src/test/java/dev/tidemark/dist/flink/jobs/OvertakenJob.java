package dev.tidemark.dist.flink.jobs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.watermark.Watermark;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.util.Collector;

/** A window with no lateness, behind an operator that keeps records in its snapshots. */
public final class OvertakenJob {
  private OvertakenJob() {}

  public static void main(String[] arguments) throws Exception {
    String holder = Options.of(arguments).get("holder", "");
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    flink.enableCheckpointing(60_000);
    WatermarkStrategy<Row> watermarks =
        WatermarkStrategy.<Row>forBoundedOutOfOrderness(Duration.ofSeconds(5))
            .withTimestampAssigner((row, unused) -> row.time);
    DataStream<Row> events = Topics.read(flink, "events", "", watermarks).rebalance();
    var held =
        holder.startsWith("lookup")
            ? AsyncDataStream.orderedWait(events, new Lookups.Copying(), 1, TimeUnit.MINUTES, 500)
            : events.transform("buffer", events.getType(), new Buffer(holder.equals("lazy")));
    held.uid("holder");
    if (holder.equals("lookup-fixed")) {
      held.setParallelism(flink.getParallelism() - 1);
    }
    Topics.write(
        Guards.of(held.keyBy(row -> row.key), "guard")
            .window(TumblingEventTimeWindows.of(Duration.ofSeconds(1)))
            .process(new Count())
            .uid("count"),
        "results");
    flink.execute();
  }

  /**
   * Emits its records before each watermark. If it is lazy, it lets the first 20 after a restore go
   * by.
   */
  private static final class Buffer extends AbstractStreamOperator<Row>
      implements OneInputStreamOperator<Row, Row> {
    private static final long serialVersionUID = 1;

    private final boolean lazy;
    private transient ListState<Row> held;
    private transient boolean restored;
    private transient int passed;

    Buffer(boolean lazy) {
      this.lazy = lazy;
    }

    @Override
    public void initializeState(StateInitializationContext context) throws Exception {
      held =
          context
              .getOperatorStateStore()
              .getListState(new ListStateDescriptor<>("held", Row.class));
      restored = lazy && context.isRestored();
    }

    @Override
    public void processElement(StreamRecord<Row> record) throws Exception {
      held.add(record.getValue().copy());
    }

    @Override
    public void processWatermark(Watermark mark) throws Exception {
      boolean last = mark.equals(Watermark.MAX_WATERMARK);
      if (last || !restored || ++passed > 20) {
        List<Row> rows = new ArrayList<>();
        held.get().forEach(rows::add);
        held.clear();
        rows.forEach(row -> output.collect(new StreamRecord<>(row, row.time)));
      }
      super.processWatermark(mark);
    }
  }

  private static final class Count extends ProcessWindowFunction<Row, Row, String, TimeWindow> {
    @Override
    public void process(
        String key,
        ProcessWindowFunction<Row, Row, String, TimeWindow>.Context context,
        Iterable<Row> rows,
        Collector<Row> out) {
      Row total = new Row();
      total.key = key;
      total.start = context.window().getStart();
      total.count = 0;
      rows.forEach(row -> total.count++);
      out.collect(total);
    }
  }
}
