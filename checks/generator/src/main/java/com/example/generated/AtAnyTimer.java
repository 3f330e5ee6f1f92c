package com.example.generated;

import org.apache.flink.streaming.api.windowing.triggers.EventTimeTrigger;
import org.apache.flink.streaming.api.windowing.triggers.Trigger;
import org.apache.flink.streaming.api.windowing.triggers.TriggerResult;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;

/** Flink's trigger of event time, but that it does not ask which timer has fired. */
final class AtAnyTimer extends Trigger<Item, TimeWindow> {
  private static final long serialVersionUID = 1;
  private final EventTimeTrigger flinks = EventTimeTrigger.create();

  @Override
  public TriggerResult onElement(Item item, long time, TimeWindow window, TriggerContext context)
      throws Exception {
    return flinks.onElement(item, time, window, context);
  }

  @Override
  public TriggerResult onEventTime(long time, TimeWindow window, TriggerContext context) {
    return TriggerResult.FIRE;
  }

  @Override
  public TriggerResult onProcessingTime(long time, TimeWindow window, TriggerContext context) {
    return TriggerResult.CONTINUE;
  }

  @Override
  public void clear(TimeWindow window, TriggerContext context) throws Exception {
    flinks.clear(window, context);
  }
}
