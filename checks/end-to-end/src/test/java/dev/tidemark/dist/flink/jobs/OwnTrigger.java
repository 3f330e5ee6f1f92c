package dev.tidemark.dist.flink.jobs;

import java.io.IOException;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.streaming.api.windowing.triggers.Trigger;
import org.apache.flink.streaming.api.windowing.triggers.TriggerResult;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;

/** A trigger with the habits, right and wrong, that teams give theirs. */
final class OwnTrigger extends Trigger<Row, TimeWindow> {
  private static final long serialVersionUID = 1;
  private static final ValueStateDescriptor<Boolean> CHANGED =
      new ValueStateDescriptor<>("changed", Boolean.class);

  private final String habit;
  private final boolean early;

  OwnTrigger(String habit, boolean early) {
    this.habit = habit;
    this.early = early;
  }

  @Override
  public TriggerResult onElement(Row row, long time, TimeWindow window, TriggerContext context)
      throws IOException {
    context.getPartitionedState(CHANGED).update(true);
    long end = window.maxTimestamp();
    if (end > context.getCurrentWatermark()) {
      switch (habit) {
        case "no-timer" -> {}
        case "rounds" ->
            context.registerEventTimeTimer(end - Math.floorMod(end, 180_000L) + 180_000);
        case "waits" -> context.registerEventTimeTimer(end + 20_000);
        default -> context.registerEventTimeTimer(end);
      }
      return early && row.amount > 45 ? fire(context) : TriggerResult.CONTINUE;
    }
    if (habit.equals("combines")) {
      context.registerEventTimeTimer(context.getCurrentWatermark() + 10_000);
      return TriggerResult.CONTINUE;
    }
    return habit.equals("no-updates") ? TriggerResult.CONTINUE : fire(context);
  }

  @Override
  public TriggerResult onEventTime(long time, TimeWindow window, TriggerContext context)
      throws IOException {
    return habit.equals("any-timer") || context.getPartitionedState(CHANGED).value() != null
        ? fire(context)
        : TriggerResult.CONTINUE;
  }

  private static TriggerResult fire(TriggerContext context) {
    context.getPartitionedState(CHANGED).clear();
    return TriggerResult.FIRE;
  }

  @Override
  public TriggerResult onProcessingTime(long time, TimeWindow window, TriggerContext context) {
    return TriggerResult.CONTINUE;
  }

  @Override
  public void clear(TimeWindow window, TriggerContext context) {
    context.getPartitionedState(CHANGED).clear();
  }
}
