package dev.tidemark.sim.spi;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Groups of events, found by their first. Those with the same first are taken in their order. */
public final class EventGroups {
  private record Group(long[] events, @Nullable Group next) {
    Group then(Group later) {
      return new Group(events, next == null ? later : next.then(later));
    }
  }

  /** It shrinks when it is emptied, but never below its first size. */
  private final Long2ObjectMap<Group> byFirst = new Long2ObjectOpenHashMap<>(4096);

  public void add(long[] events) {
    Group group = new Group(events, null);
    Group before = byFirst.put(events[0], group);
    if (before != null) {
      byFirst.put(events[0], before.then(group));
    }
  }

  public long @Nullable [] take(long firstEvent) {
    Group group = byFirst.remove(firstEvent);
    if (group != null && group.next != null) {
      byFirst.put(firstEvent, group.next);
    }
    return group == null ? null : group.events;
  }

  public long @Nullable [] peek(long firstEvent) {
    Group group = byFirst.get(firstEvent);
    return group == null ? null : group.events;
  }
}
