package dev.tidemark.flink.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Walks a hashed map in the order of its keys' bytes. Its values are the map's own. */
final class LiveEntries<K, V> implements Iterator<Map.Entry<K, V>> {
  private final Map<K, V> map;
  private final ByteOrder<K> order;

  /** Made at the first step, since many a walk only asks whether there is one. */
  private @Nullable Iterator<Map.Entry<byte[], Map.Entry<K, V>>> sorted;

  private Map.@Nullable Entry<K, V> last;

  LiveEntries(Map<K, V> map, ByteOrder<K> order) {
    this.map = map;
    this.order = order;
  }

  @Override
  public boolean hasNext() {
    return sorted == null ? !map.isEmpty() : sorted.hasNext();
  }

  @Override
  public Map.Entry<K, V> next() {
    if (sorted == null) {
      List<Map.Entry<byte[], Map.Entry<K, V>>> all = new ArrayList<>(map.size());
      map.entrySet().forEach(entry -> all.add(Map.entry(order.bytesOf(entry.getKey()), entry)));
      all.sort(Map.Entry.comparingByKey(Arrays::compareUnsigned));
      sorted = all.iterator();
    }
    last = sorted.next().getValue();
    return last;
  }

  @Override
  public void remove() {
    if (last == null) {
      throw new IllegalStateException("No entry has been read since the last removal.");
    }
    map.remove(last.getKey());
    last = null;
  }
}
