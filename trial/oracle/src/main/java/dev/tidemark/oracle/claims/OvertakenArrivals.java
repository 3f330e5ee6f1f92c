package dev.tidemark.oracle.claims;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The {@link OvertakenEvents} among a model's arrivals. A model is told the watermark that each
 * met, so it drops what the job drops, and their rows agree. But it may also take late events in
 * good part. So it is run once more, with watermarks that wait for them. They are lost if it then
 * gives a row that it did not give before.
 */
public final class OvertakenArrivals {
  private final List<Runnable> losses = new ArrayList<>();

  /** By key and place, the times of those that no earlier one of the key follows. */
  private final Map<Long, NavigableMap<Long, Long>> times = new HashMap<>();

  /** Takes them in the order of their places. */
  public void add(long place, long key, long time, Runnable loss) {
    losses.add(loss);
    NavigableMap<Long, Long> own = times.computeIfAbsent(key, first -> new TreeMap<>());
    while (!own.isEmpty() && own.lastEntry().getValue() >= time) {
      own.pollLastEntry();
    }
    own.put(place, time);
  }

  public boolean any() {
    return !losses.isEmpty();
  }

  /** What an arrival would have met, had the watermark waited for those of its key. */
  public long patientWatermark(long place, long key, long met) {
    NavigableMap<Long, Long> own = times.get(key);
    Map.Entry<Long, Long> next = own == null ? null : own.ceilingEntry(place);
    return next == null ? met : Math.min(met, next.getValue() - 1);
  }

  public void reportLost() {
    losses.forEach(Runnable::run);
  }
}
