package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.util.Collector;

/**
 * Passes each event on, and a day after a key's first writes its sum since then. The job that
 * "keeps" that sum forgets to clear it, and so never writes another.
 */
public final class Digests extends KeyedProcessFunction<String, Row, Row> {
  private static final long serialVersionUID = 1;
  private static final long DAY = 86_400_000;

  private final boolean clears;

  Digests(String kind) {
    clears = !kind.equals("keeps");
  }

  private ValueState<Long> sum() {
    return getRuntimeContext().getState(new ValueStateDescriptor<>("sum", Long.class));
  }

  @Override
  public void processElement(Row event, Context context, Collector<Row> out) throws Exception {
    if (sum().value() == null) {
      context.timerService().registerEventTimeTimer(event.time + DAY);
    }
    sum().update(Objects.requireNonNullElse(sum().value(), 0L) + event.amount);
    out.collect(TimeSteps.total(event.key, event.time, 0));
  }

  @Override
  public void onTimer(long time, OnTimerContext context, Collector<Row> out) throws Exception {
    out.collect(TimeSteps.total(context.getCurrentKey(), time, sum().value()));
    if (clears) {
      sum().clear();
    }
  }

  /** What it must write. */
  public static final class Model implements SequentialModel {
    private final Map<String, Long> sums = new HashMap<>();

    @Override
    public void onEvent(String input, Values event, SequentialModel.Context context) {
      if (!sums.containsKey(context.key())) {
        context.setTimer(context.time() + DAY);
      }
      sums.merge(context.key(), event.getLong("amount"), Long::sum);
      emit(context, 0);
    }

    @Override
    public void onTimer(SequentialModel.Context context) {
      emit(context, Objects.requireNonNull(sums.remove(context.key())));
    }

    private static void emit(SequentialModel.Context context, long amount) {
      context.emit(
          "results", Map.of("key", context.key(), "start", context.time(), "amount", amount));
    }
  }
}
