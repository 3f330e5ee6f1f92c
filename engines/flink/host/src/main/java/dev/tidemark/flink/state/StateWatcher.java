package dev.tidemark.flink.state;

import dev.tidemark.flink.lineage.Cell;
import dev.tidemark.flink.lineage.Tracer;

/** A state's tracer that also looks at each value which the job reads or writes. */
abstract class StateWatcher extends Tracer {
  private final Tracer tracer;

  StateWatcher(Tracer tracer) {
    super(tracer);
    this.tracer = tracer;
  }

  abstract void beforeRead(Cell<?> cell);

  void afterChange(Cell<?> cell) {}

  @Override
  public final void read(Cell<?> cell) {
    beforeRead(cell);
    tracer.read(cell);
  }

  @Override
  public final <V> V scanned(Cell<V> cell) {
    beforeRead(cell);
    return tracer.scanned(cell);
  }

  @Override
  public final void copied(Object value, Object copy) {
    tracer.copied(value, copy);
  }

  @Override
  public final void written(Cell<?> cell) {
    tracer.written(cell);
    afterChange(cell);
  }

  @Override
  public final void added(Cell<?> cell) {
    tracer.added(cell);
    afterChange(cell);
  }

  @Override
  public final void moved(Cell<?> from, Cell<?> to) {
    tracer.moved(from, to);
  }

  @Override
  public final void merged(Cell<?> into, Cell<?> from) {
    tracer.merged(into, from);
  }
}
