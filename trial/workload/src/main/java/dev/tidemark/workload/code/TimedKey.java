package dev.tidemark.workload.code;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A key of a model, with its timers and the watermark at which each was set. Nearly every call asks
 * only for the earliest, and most keys have no other, so that one is kept in fields.
 */
class TimedKey {
  private boolean hasTimer;
  private long first;
  private long firstSetAt;

  /** A red-black tree of this library would keep 400 bytes of scratch space for each key. */
  private @Nullable Long2LongAVLTreeMap later;

  /** Takes over another's timers, which stay the other's too. */
  final void copyTimersOf(TimedKey other) {
    hasTimer = other.hasTimer;
    first = other.first;
    firstSetAt = other.firstSetAt;
    later = other.later == null ? null : other.later.clone();
  }

  final boolean hasTimer() {
    return hasTimer;
  }

  /** Only if it {@link #hasTimer}. */
  final long firstTimer() {
    return first;
  }

  /** As in Flink, a timer that was set in the past waits for the watermark to move. */
  final long firstSetAt() {
    return firstSetAt;
  }

  /** A timer that is set already stays as it is. */
  final void setTimer(long time, long watermark) {
    if (hasTimer && time >= first) {
      if (time > first) {
        keepLater(time, watermark);
      }
      return;
    }
    if (hasTimer) {
      keepLater(first, firstSetAt);
    }
    hasTimer = true;
    first = time;
    firstSetAt = watermark;
  }

  final void deleteTimer(long time) {
    if (hasTimer && time == first) {
      takeFirstTimer();
    } else if (later != null) {
      later.remove(time);
    }
  }

  /** Removes the earliest, and returns its time. */
  final long takeFirstTimer() {
    long taken = first;
    if (later == null || later.isEmpty()) {
      hasTimer = false;
      later = null;
    } else {
      first = later.firstLongKey();
      firstSetAt = later.remove(first);
    }
    return taken;
  }

  /** The map's own {@code putIfAbsent} would search three times for a new timer. */
  private void keepLater(long time, long watermark) {
    if (later == null) {
      later = new Long2LongAVLTreeMap();
    }
    int timers = later.size();
    long before = later.put(time, watermark);
    if (later.size() == timers) {
      later.put(time, before);
    }
  }
}
