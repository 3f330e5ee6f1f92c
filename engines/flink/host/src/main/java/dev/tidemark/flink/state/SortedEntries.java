package dev.tidemark.flink.state;

import dev.tidemark.flink.lineage.Cell;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Walks a sorted map as Flink does on RocksDB. It reads a batch of entries at once, and does not
 * see what is done to those afterwards, because the map puts a new value into a new cell.
 */
final class SortedEntries<K, V> implements Iterator<Map.Entry<K, Cell<V>>> {
  private static final int BATCH = 128;
  private static final SortedRun NO_ENTRIES = new SortedRun(0);

  private final Supplier<Map<K, Cell<V>>> map;
  private final Consumer<K> removal;
  private @Nullable ByteOrderedMap<K, Cell<V>> source;
  private SortedRun batch = NO_ENTRIES;
  private int next;
  private int end;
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
    if (next == end && !ended) {
      ended = true;
      if (map.get() instanceof ByteOrderedMap<K, Cell<V>> sorted) {
        readBatch(sorted);
      }
    }
    return next < end;
  }

  /** Flink steps over the last entry, and so over the next if the job has removed that by key. */
  private void readBatch(ByteOrderedMap<K, Cell<V>> sorted) {
    source = sorted;
    batch = last == null ? sorted.first(BATCH + 1) : sorted.from(last.key, BATCH + 2);
    next = last != null && !last.removed ? Math.min(1, batch.size) : 0;
    end = Math.min(batch.size, next + BATCH);
    ended = end == batch.size;
  }

  @Override
  public Map.Entry<K, Cell<V>> next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    K key = Objects.requireNonNull(source).keyAt(batch, next);
    last = new Read<>(key, batch, next++);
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
    private final SortedRun batch;
    private final int at;
    private boolean removed;

    private Read(K key, SortedRun batch, int at) {
      this.key = key;
      this.batch = batch;
      this.at = at;
    }

    /** Through its iterator. */
    boolean isRemoved() {
      return removed;
    }

    @Override
    public K getKey() {
      return key;
    }

    @Override
    @SuppressWarnings("unchecked")
    public Cell<V> getValue() {
      return (Cell<V>) Objects.requireNonNull(batch.value(at));
    }

    @Override
    public Cell<V> setValue(Cell<V> other) {
      throw new UnsupportedOperationException("A value is put into the map.");
    }
  }
}
