package dev.tidemark.dist.flink.jobs;

import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.co.KeyedCoProcessFunction;
import org.apache.flink.util.Collector;

/** Steps of {@link LengthsJob} that do by hand what Flink has operators for. */
final class HandKeptState {
  private HandKeptState() {}

  /** Keeps each key's total in operator state, which a rescale deals out with no regard to keys. */
  static final class Totals extends KeyedProcessFunction<String, Row, Row>
      implements CheckpointedFunction {
    private static final long serialVersionUID = 1;
    private transient Map<String, Long> sums;
    private transient ListState<Row> saved;

    @Override
    public void processElement(
        Row event, KeyedProcessFunction<String, Row, Row>.Context context, Collector<Row> out) {
      out.collect(TimeSteps.total(event.key, 0, sums.merge(event.key, event.amount, Long::sum)));
    }

    @Override
    public void snapshotState(FunctionSnapshotContext unused) throws Exception {
      saved.update(
          sums.entrySet().stream()
              .map(sum -> TimeSteps.total(sum.getKey(), 0, sum.getValue()))
              .toList());
    }

    @Override
    public void initializeState(FunctionInitializationContext context) throws Exception {
      saved =
          context
              .getOperatorStateStore()
              .getListState(new ListStateDescriptor<>("sums", Row.class));
      sums = new HashMap<>();
      saved.get().forEach(row -> sums.put(row.key, row.amount));
    }
  }

  /** Adds the last partner's amount to an event's, unless that partner is too old. */
  static final class FreshPartner extends KeyedCoProcessFunction<String, Row, Row, Row> {
    private static final long serialVersionUID = 1;
    private final long millis;
    private transient ValueState<Row> last;

    FreshPartner(long millis) {
      this.millis = millis;
    }

    @Override
    public void open(OpenContext unused) {
      last = getRuntimeContext().getState(new ValueStateDescriptor<>("last", Row.class));
    }

    @Override
    public void processElement1(
        Row event,
        KeyedCoProcessFunction<String, Row, Row, Row>.Context context,
        Collector<Row> out)
        throws Exception {
      Row partner = last.value();
      boolean fresh = partner != null && event.time - partner.time <= millis;
      out.collect(TimeSteps.total(event.key, 0, event.amount + (fresh ? partner.amount : 0)));
    }

    @Override
    public void processElement2(
        Row partner,
        KeyedCoProcessFunction<String, Row, Row, Row>.Context context,
        Collector<Row> out)
        throws Exception {
      last.update(partner);
    }
  }
}
