package dev.tidemark.flink.state;

import dev.tidemark.flink.lineage.Cell;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.flink.runtime.state.internal.InternalListState;
import org.jspecify.annotations.Nullable;

/** List state. */
final class TracedList<K, N, T> extends TracedMerging<K, N, T, List<T>, Iterable<T>>
    implements InternalListState<K, N, T> {
  private static final String NO_NULLS = "You cannot add null to a ListState.";

  TracedList(Parts<K, N, List<T>, List<T>> parts) {
    super(parts);
  }

  @Override
  public @Nullable Iterable<T> get() {
    return read();
  }

  @Override
  public void add(@Nullable T element) throws Exception {
    super.add(Objects.requireNonNull(element, NO_NULLS));
  }

  @Override
  public void addAll(List<T> elements) throws Exception {
    if (elements.isEmpty()) {
      return;
    }
    List<T> added = withoutNulls(elements);
    deeds.isUsed(null);
    Cell<List<T>> cell = table.get(namespace);
    if (cell == null) {
      write(added);
      return;
    }
    // The elements may be ones that the call has read, so the tracer must see the whole list.
    tracer.read(cell);
    cell.value.addAll(added);
    deeds.isWritten(null);
    tracer.extended(cell, added.size());
    table.changed(namespace, cell);
  }

  @Override
  public void update(List<T> elements) {
    write(elements.isEmpty() ? null : withoutNulls(elements));
  }

  /** A list of the state's own. */
  private List<T> withoutNulls(List<T> elements) {
    List<T> list = new ArrayList<>(elements);
    if (list.contains(null)) {
      throw new NullPointerException(NO_NULLS);
    }
    return list;
  }

  @Override
  List<T> fold(@Nullable List<T> value, T added) {
    List<T> list = value == null ? new ArrayList<>(2) : value;
    list.add(added);
    return list;
  }

  @Override
  List<T> merge(List<T> into, List<T> from) {
    into.addAll(from);
    return into;
  }
}
