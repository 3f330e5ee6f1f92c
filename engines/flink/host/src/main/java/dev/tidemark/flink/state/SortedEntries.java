package dev.tidemark.flink.state;

import dev.tidemark.flink.lineage.Cell;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Walks a sorted map as Flink does on RocksDB. It reads a batch of entries at once, and does not
 * see what is done to those afterwards.
 */
final class SortedEntries<K, V> implements Iterator<Map.Entry<K, Cell<V>>> {
  private static final int BATCH = 128;

  private final Supplier<Map<K, Cell<V>>> map;
  private final Consumer<K> removal;
  private final Queue<Read<K, V>> batch = new ArrayDeque<>();
  private @Nullable Read<K, V> last;
  private boolean ended;

  /**
   * @param map gives it as it is now: sorted, or else empty
   */
  SortedEntries(Supplier<Map<K, Cell<V>>> map, Consumer<K> removal) {
    this.map = map;
    this.removal = removal;
  }

  @Override
  public boolean hasNext() {
    if (batch.isEmpty() && !ended) {
      ended = true;
      if (map.get() instanceof NavigableMap<K, Cell<V>> sorted) {
        readBatch((last == null ? sorted : sorted.tailMap(last.key, true)).entrySet().iterator());
      }
    }
    return !batch.isEmpty();
  }

  /** Flink steps over the last entry, and so over the next if the job has removed that by key. */
  private void readBatch(Iterator<Map.Entry<K, Cell<V>>> rest) {
    if (last != null && !last.removed && rest.hasNext()) {
      rest.next();
    }
    while (rest.hasNext() && batch.size() < BATCH) {
      Map.Entry<K, Cell<V>> entry = rest.next();
      batch.add(new Read<>(entry.getKey(), entry.getValue()));
    }
    ended = !rest.hasNext();
  }

  @Override
  public Map.Entry<K, Cell<V>> next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    last = batch.remove();
    return last;
  }

  @Override
  public void remove() {
    if (last == null || last.removed) {
      throw new IllegalStateException("No entry has been read since the last removal.");
    }
    last.removed = true;
    removal.accept(last.key);
  }

  /** An entry as it was when its batch was read. */
  static final class Read<K, V> implements Map.Entry<K, Cell<V>> {
    private final K key;
    private final Cell<V> live;
    private final Cell<V> asRead;
    private boolean removed;

    Read(K key, Cell<V> live) {
      this.key = key;
      this.live = live;
      asRead = new Cell<>(live.value);
      asRead.assign(live);
    }

    /** Through its iterator. */
    boolean isRemoved() {
      return removed;
    }

    @Override
    public K getKey() {
      return key;
    }

    /** The map's own cell while that is unchanged, since a tracer may mark it. */
    @Override
    @SuppressWarnings("ReferenceEquality")
    public Cell<V> getValue() {
      return live.value == asRead.value ? live : asRead;
    }

    @Override
    public Cell<V> setValue(Cell<V> cell) {
      throw new UnsupportedOperationException("A value is put into the map.");
    }
  }
}
