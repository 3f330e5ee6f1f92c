package dev.tidemark.guard;

import static dev.tidemark.guard.ScriptedJob.KEYS;
import static dev.tidemark.guard.ScriptedJob.WINDOW_MILLIS;
import static dev.tidemark.guard.ScriptedSource.LOG;
import static dev.tidemark.guard.ScriptedSource.TICK;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The rows of a {@link ScriptedJob}, given which of its restores keep the watermark. */
final class WindowModel {
  /** The events of each open window, by its start and then by key. */
  private final TreeMap<Long, Map<Integer, List<Integer>>> open = new TreeMap<>();

  private final List<String> rows = new ArrayList<>();
  private int next;
  private long latest = TICK;
  private long watermark = Long.MIN_VALUE;

  /** The job is restored from a snapshot that it took at the present end of the log. */
  void restore(boolean keepsWatermark) {
    read();
    latest = TICK;
    watermark = keepsWatermark ? watermark : Long.MIN_VALUE;
  }

  /** Returns all rows so far, in order. */
  List<String> drain() {
    read();
    advanceTo(Long.MAX_VALUE);
    restore(false);
    return rows.stream().sorted().collect(Collectors.toList());
  }

  private void read() {
    for (; next < LOG.size(); next++) {
      long time = LOG.get(next);
      if (time != TICK) {
        take(next, time);
      } else if (latest != TICK) {
        advanceTo(latest - 1);
      }
    }
  }

  private void take(int event, long time) {
    latest = Math.max(latest, time);
    long start = time - time % WINDOW_MILLIS;
    if (isOver(start)) {
      rows.add(ScriptedJob.lateRow(event));
    } else {
      open.computeIfAbsent(start, first -> new TreeMap<>())
          .computeIfAbsent(event % KEYS, first -> new ArrayList<>())
          .add(event);
    }
  }

  private void advanceTo(long sent) {
    watermark = Math.max(watermark, sent);
    while (!open.isEmpty() && isOver(open.firstKey())) {
      long start = open.firstKey();
      open.remove(start)
          .forEach((key, events) -> rows.add(ScriptedJob.windowRow(key, start, events)));
    }
  }

  private boolean isOver(long start) {
    return start + WINDOW_MILLIS - 1 <= watermark;
  }
}
