package dev.tidemark.flink.storage;

import dev.tidemark.flink.internals.HeapEntries;
import dev.tidemark.flink.internals.ObjectReadAhead;
import java.util.Arrays;
import java.util.Objects;
import org.apache.flink.runtime.state.heap.StateMap;
import org.jspecify.annotations.Nullable;

/** As {@link ReadAhead}, for the entries of Flink's heap backend. */
final class HeapReadAhead {
  private static final int MOST_ENTRIES = 256;

  /** Few chains are longer. */
  private static final int LINKS = 3;

  private final @Nullable Object[] entries = new Object[MOST_ENTRIES];
  private final ObjectReadAhead ofKeys = new ObjectReadAhead(1);
  private final ObjectReadAhead ofCells = new ObjectReadAhead(2);
  private int count;

  void expect(StateMap<?, ?, ?> map, int keyHash, int namespaceHash) {
    entries[count++] = HeapEntries.first(map, keyHash, namespaceHash);
    if (count == MOST_ENTRIES) {
      read();
    }
  }

  /** Reads the chains that are expected, then their keys and cells, then the cells' values. */
  void read() {
    @Nullable Object[] keys = new Object[count];
    @Nullable Object[] cells = new Object[count];
    for (int link = 0, left = count; link < LINKS; link++) {
      left = withoutNulls(left);
      int found = 0;
      for (int i = 0; i < left; i++) {
        Object entry = Objects.requireNonNull(entries[i]);
        keys[i] = HeapEntries.key(entry);
        cells[found] = HeapEntries.state(entry);
        found += cells[found] == null ? 0 : 1;
        entries[i] = HeapEntries.next(entry);
      }
      ofKeys.read(keys, left);
      ofCells.read(cells, found);
    }
    Arrays.fill(entries, 0, count, null);
    count = 0;
  }

  private int withoutNulls(int length) {
    int kept = 0;
    for (int i = 0; i < length; i++) {
      entries[kept] = entries[i];
      kept += entries[i] == null ? 0 : 1;
    }
    return kept;
  }
}
