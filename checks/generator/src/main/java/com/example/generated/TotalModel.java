package com.example.generated;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What {@link RunningTotal} must emit. */
public final class TotalModel extends Model {
  private final Map<String, Item> totals = new HashMap<>();
  private final Set<String> waiting = new HashSet<>();

  @Override
  void onItem(Item trade, Context context) {
    if (keyed.has("reset") && waiting.add(context.key())) {
      context.setTimer(context.time() + keyed.number("reset"));
    }
    emit(totals.computeIfAbsent(context.key(), key -> trade.blank()).add(trade), context);
  }

  @Override
  public void onTimer(Context context) {
    waiting.remove(context.key());
    Item total = Objects.requireNonNull(totals.get(context.key()));
    total.qty = 0;
    if (keyed.has("announced")) {
      emit(total, context);
    }
  }
}
