package dev.tidemark.flink.state;

import dev.tidemark.flink.internals.Copier;
import dev.tidemark.flink.internals.Copiers;
import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.Tracer;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.MapSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one state behave as on RocksDB, which keeps bytes. A cell holds an object that no function
 * has: each write stores a copy, and each read gets a new one. Lineage follows records by identity,
 * so the tracer is told of each copy.
 */
// Each cell holds what the state's serializer takes, and only null is copied to null.
@SuppressWarnings({"unchecked", "NullAway"})
final class Copies extends Tracer {
  private final Tracer tracer;
  private final Copier values;

  /** Null unless it is list state. */
  private final @Nullable Copier elements;

  private Copies(Tracer tracer, TypeSerializer<Object> values, boolean listState) {
    super(tracer);
    this.tracer = tracer;
    this.values = Copiers.of(values);
    elements =
        listState && (Object) values instanceof ListSerializer<?> lists
            ? Copiers.of(lists.getElementSerializer())
            : null;
  }

  /** A tracer for one state that also makes its copies. */
  static Tracer around(Tracer tracer, StateDescriptor<?, ?> state) {
    TypeSerializer<?> values = state.getSerializer();
    if (state.getType() == StateDescriptor.Type.MAP && values instanceof MapSerializer<?, ?> map) {
      values = map.getValueSerializer();
    }
    return values.isImmutableType()
        ? tracer
        : new Copies(
            tracer, (TypeSerializer<Object>) values, state.getType() == StateDescriptor.Type.LIST);
  }

  /** The job is shown nothing, so nothing is copied. */
  @Override
  public void read(Cell<?> cell) {
    tracer.read(cell);
  }

  @Override
  public <V> V lookedUp(Cell<V> cell) {
    return withCopy(cell, copy -> tracer.lookedUp(cell));
  }

  @Override
  public <V> V scanned(Cell<V> cell) {
    return withCopy(cell, copy -> tracer.scanned(cell));
  }

  private <V> V withCopy(Cell<V> cell, UnaryOperator<V> use) {
    V stored = cell.value;
    cell.value = (V) copy(values, stored);
    try {
      return use.apply(cell.value);
    } finally {
      cell.value = stored;
    }
  }

  @Override
  public void written(Cell<?> cell) {
    tracer.written(cell);
    ((Cell<Object>) cell).value = copy(values, cell.value);
  }

  @Override
  public void added(Cell<?> cell) {
    tracer.added(cell);
    if (elements == null) {
      ((Cell<Object>) cell).value = copy(values, cell.value);
    } else {
      copyTheLast(1, cell);
    }
  }

  @Override
  public void extended(Cell<?> cell, int count) {
    tracer.extended(cell, count);
    copyTheLast(count, cell);
  }

  private void copyTheLast(int count, Cell<?> cell) {
    List<Object> list = (List<Object>) cell.value;
    for (int i = list.size() - count; i < list.size(); i++) {
      list.set(i, copy(elements, list.get(i)));
    }
  }

  @Override
  public void moved(Cell<?> from, Cell<?> to) {
    tracer.moved(from, to);
  }

  @Override
  public void merged(Cell<?> into, Cell<?> from) {
    tracer.merged(into, from);
  }

  private Object copy(Copier copier, @Nullable Object value) {
    if (value == null) {
      return null;
    }
    Object copy = copier.copy(value);
    tracer.copied(value, copy);
    return copy;
  }
}
