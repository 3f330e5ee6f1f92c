package com.example.generated;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.state.MapState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.TimerService;

/** Items that wait in keyed state, each for an event-time timer. */
final class Held {
  private final MapState<Long, List<Item>> byTime;

  Held(RuntimeContext context) {
    byTime =
        context.getMapState(
            new MapStateDescriptor<>("held", Types.LONG, Types.LIST(Types.POJO(Item.class))));
  }

  void until(long time, Item item, TimerService timers) throws Exception {
    List<Item> items = byTime.contains(time) ? byTime.get(time) : new ArrayList<>();
    items.add(item);
    byTime.put(time, items);
    timers.registerEventTimeTimer(time);
  }

  List<Item> releaseUpTo(long watermark) throws Exception {
    TreeSet<Long> times = new TreeSet<>();
    byTime.keys().forEach(times::add);
    List<Item> items = new ArrayList<>();
    for (long time : times.headSet(watermark, true)) {
      items.addAll(release(time));
    }
    return items;
  }

  List<Item> release(long time) throws Exception {
    List<Item> items = byTime.get(time);
    byTime.remove(time);
    return items;
  }
}
