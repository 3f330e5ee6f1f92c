package com.example.generated;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** What a tumbling or sliding window of {@link Windows} must emit. */
public final class WindowModel extends Model {
  private final Map<String, Item> totals = new HashMap<>();

  @Override
  void onItem(Item trade, Context context) {
    long size = keyed.number("size");
    long slide = keyed.number("slide");
    long time = context.time();
    for (long start = time - Math.floorMod(time, slide); start > time - size; start -= slide) {
      long last = start + size - 1;
      if (last + keyed.number("lateness") <= context.watermark()) {
        continue;
      }
      Item total = totals.computeIfAbsent(name(context, last), name -> trade.blank()).add(trade);
      total.opens = start;
      total.closes = start + size;
      if (last <= context.watermark()) {
        emit(total, context);
      } else {
        context.setTimer(last);
      }
    }
  }

  @Override
  public void onTimer(Context context) {
    emit(Objects.requireNonNull(totals.get(name(context, context.time()))), context);
  }

  private static String name(Context context, long last) {
    return context.key() + "@" + last;
  }
}
