package dev.tidemark.flink.storage;

import org.jspecify.annotations.Nullable;

/**
 * Timers of one kind, in lists by time, since windows put thousands on the same few times. The
 * panes know which timers exist. The queue only orders them, and skips those that are gone.
 */
final class TimerQueue {
  /** The code that a timer runs. */
  interface Firing {
    void fire(Pane pane, int slot, long time) throws Exception;
  }

  private static final int RECENT_BITS = 8;

  private final Slots slots;
  private final int id;
  private final TimerHeap lists = new TimerHeap();

  /** By a hash of the time. A time that has been pushed out gets a second list. */
  private final @Nullable TimerList[] recentLists = new TimerList[1 << RECENT_BITS];

  private final long[] recentTimes = new long[1 << RECENT_BITS];

  /** Of the first pane that has had more times than flags. */
  private @Nullable LoneTimers lone;

  TimerQueue(Slots slots, int id) {
    this.slots = slots;
    this.id = id;
  }

  boolean isEmpty() {
    return lists.isEmpty() && (lone == null || lone.isEmpty());
  }

  long earliestTime() {
    return Math.min(lists.earliestTime(), lone == null ? Long.MAX_VALUE : lone.earliestTime());
  }

  void add(Object namespace, long time) {
    int slot = slots.findOrAdd(namespace);
    add(slots.pane(), slot, time);
  }

  void add(Pane pane, int slot, long time) {
    if (!pane.hasTimer(slot, id, time)) {
      addNew(pane, slot, time);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void addNew(Pane pane, int slot, long time) {
    TimerList list = pane.timersAt(id, time);
    if (list == null && pane.hasFlagToSpare() && (lone == null || lone.pane != pane)) {
      list = listAt(time);
    }
    if (list != null) {
      pane.addFlaggedTimer(slot, list);
      list.add(pane, slot);
      return;
    }
    pane.addTimer(slot, id, time);
    if (lone == null || lone.pane.isDropped()) {
      lone = new LoneTimers(pane);
    }
    if (lone.pane == pane) {
      lone.add(slot, time);
    } else {
      listAt(time).add(pane, slot);
    }
  }

  private TimerList listAt(long time) {
    int at = recentPlace(time);
    TimerList list = recentLists[at];
    if (list == null || recentTimes[at] != time) {
      list = new TimerList(id, time);
      lists.add(list);
      recentLists[at] = list;
      recentTimes[at] = time;
    }
    return list;
  }

  private static int recentPlace(long time) {
    return (int) (time * 0x9E3779B97F4A7C15L >>> (Long.SIZE - RECENT_BITS));
  }

  void remove(Object namespace, long time) {
    int slot = slots.find(namespace);
    if (slot != KeyIndex.ABSENT && slots.pane().removeTimer(slot, id, time)) {
      slots.release(slots.pane());
    }
  }

  /** Fires the timers up to a time in order, including those that are set meanwhile. */
  void fireUpTo(long limit, Firing firing) throws Exception {
    for (long time; (time = earliestTime()) <= limit && !isEmpty(); ) {
      if (lone != null && (lists.isEmpty() || time < lists.earliestTime())) {
        fire(lone.pane, lone.poll(limit, slots), time, firing);
      } else if (lists.earliest().isEmpty()) {
        dropEarliest(lists.earliest());
      } else {
        int slot = lists.earliest().poll(slots.readAhead());
        fire(lists.earliest().pane(), slot, time, firing);
      }
    }
  }

  private void fire(Pane pane, int slot, long time, Firing firing) throws Exception {
    if (!pane.isDropped() && pane.removeTimer(slot, id, time)) {
      firing.fire(pane, slot, time);
      slots.release(pane);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void dropEarliest(TimerList list) {
    lists.removeEarliest();
    if (recentLists[recentPlace(list.time)] == list) {
      recentLists[recentPlace(list.time)] = null;
    }
  }

  /** Visits every timer that there is now, in no particular order. The visitor may change them. */
  void forEach(Visitor visitor) throws Exception {
    for (Slots.Saved pane : slots.asTheyAre()) {
      pane.slots()
          .forEachTimer(
              (slot, queue, time) -> {
                if (queue == id) {
                  visitor.visit(pane.slots().key(slot), pane.namespace(slot), time);
                }
              });
    }
  }

  interface Visitor {
    void visit(Object key, Object namespace, long time) throws Exception;
  }
}
