package dev.tidemark.dist.flink.jobs;

import dev.tidemark.api.contract.SequentialModel;
import dev.tidemark.api.contract.Values;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Gives each key's sum by the minute, a quarter of an hour after that minute. */
public final class Embargo implements SequentialModel {
  private static final long AFTER_START_MILLIS = 16 * 60_000 - 1;

  private final Map<String, Long> sums = new HashMap<>();

  @Override
  public void onEvent(String input, Values event, Context context) {
    long start = context.time() - Math.floorMod(context.time(), 60_000L);
    if (start + 59_999 > context.watermark()) {
      sums.merge(context.key() + "@" + start, event.getLong("amount"), Long::sum);
      context.setTimer(start + AFTER_START_MILLIS);
    }
  }

  @Override
  public void onTimer(Context context) {
    long start = context.time() - AFTER_START_MILLIS;
    long sum = Objects.requireNonNull(sums.remove(context.key() + "@" + start));
    context.emit("results", Map.of("key", context.key(), "start", start, "amount", sum));
  }
}
