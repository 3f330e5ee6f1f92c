package dev.tidemark.flink.storage;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.CellSerializer;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.flink.runtime.state.VoidNamespaceSerializer;
import org.apache.flink.runtime.state.heap.AbstractHeapState;
import org.apache.flink.runtime.state.heap.StateMap;
import org.apache.flink.runtime.state.heap.StateTable;
import org.apache.flink.runtime.state.internal.InternalValueState;
import org.apache.flink.runtime.state.ttl.TtlValue;
import org.jspecify.annotations.Nullable;

/** A table in Flink's heap backend. */
final class HeapTable<N, V> implements Table<N, V> {
  final HeapReadAhead readAhead = new HeapReadAhead();

  private final InternalValueState<?, N, Cell<V>> state;
  private final StateTable<?, ?, ?> entries;
  private final boolean hasNamespaces;
  private int lastNamespaceHash;

  /** With a time to live, Flink keeps a null, and its serializer then throws at a checkpoint. */
  boolean hasHeldANull;

  HeapTable(InternalValueState<?, N, Cell<V>> state) {
    this.state = state;
    entries = ((AbstractHeapState<?, ?, ?>) state).getStateTable();
    hasNamespaces = !(state.getNamespaceSerializer() instanceof VoidNamespaceSerializer);
  }

  String name() {
    return entries.getMetaInfo().getName();
  }

  long weigh() throws IOException {
    return Weight.of(
        entries,
        entries.getKeySerializer().duplicate(),
        entries.getNamespaceSerializer().duplicate(),
        (CellSerializer<?>) entries.getStateSerializer().duplicate());
  }

  StateMap<?, ?, ?> entriesOf(int keyGroup) {
    return entries.getMapForKeyGroup(keyGroup);
  }

  /** The next records will most likely go where the last one went. */
  int lastNamespaceHash() {
    return lastNamespaceHash;
  }

  int namespaceHashFor(int timersNamespaceHash) {
    return hasNamespaces ? timersNamespaceHash : lastNamespaceHash;
  }

  @Override
  public @Nullable Cell<V> get(N namespace) {
    lastNamespaceHash = namespace.hashCode();
    state.setCurrentNamespace(namespace);
    try {
      return state.value();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void put(N namespace, Cell<V> cell) {
    state.setCurrentNamespace(namespace);
    try {
      state.update(cell);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void changed(N namespace, Cell<V> cell) {
    hasHeldANull |= cell.value instanceof TtlValue<?> timed && timed.getUserValue() == null;
  }

  @Override
  public void remove(N namespace) {
    state.setCurrentNamespace(namespace);
    state.clear();
  }
}
