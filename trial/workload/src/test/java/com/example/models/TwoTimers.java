package com.example.models;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.HashMap;
import java.util.Map;

/** Counts each key's events, forgets them after ten quiet minutes, and reports them on the hour. */
public final class TwoTimers implements SequentialModel {
  private static final long QUIET_MILLIS = 600_000;
  private static final long HOUR_MILLIS = 3_600_000;

  private final Map<String, Long> counts = new HashMap<>();
  private final Map<String, Long> timeOuts = new HashMap<>();

  @Override
  public void onEvent(String input, Values event, Context context) {
    Long earlier = timeOuts.put(context.key(), context.time() + QUIET_MILLIS);
    if (earlier != null) {
      context.deleteTimer(earlier);
    }
    context.setTimer(context.time() + QUIET_MILLIS);
    context.setTimer(Math.floorDiv(context.time(), HOUR_MILLIS) * HOUR_MILLIS + HOUR_MILLIS);
    context.emit(
        "out", Map.of("k", context.key(), "n", counts.merge(context.key(), 1L, Long::sum)));
  }

  @Override
  public void onTimer(Context context) {
    if (context.time() % HOUR_MILLIS == 0) {
      context.emit("out", Map.of("k", context.key(), "n", 0L));
    } else {
      counts.remove(context.key());
    }
  }
}
