package dev.tidemark.flink.lineage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Follows an operator whose calls overlap. Each call has a tracer of its own, and gets back what
 * the register held when it began.
 */
public final class CallTracers extends Tracer {
  private final Supplier<Tracer> source;
  private final List<Tracer> tracers = new ArrayList<>();
  private int used;
  private Tracer current;

  public CallTracers(Register register, Supplier<Tracer> source) {
    super(register);
    this.source = source;
    current = source.get();
    tracers.add(current);
  }

  public void makeRoom() {
    if (used == tracers.size()) {
      tracers.add(source.get());
    }
    current.settle();
    current = tracers.get(used++);
  }

  /** A record of this key has reached the operator with this id in the stream graph. */
  public void arrived(int node, Object key) {
    if (register.probe != null) {
      register.probe.arrivedAt(node, key);
    }
  }

  /** Returns what makes the current call current again. */
  public Runnable keep() {
    Tracer own = current;
    Runnable record = register.keep();
    return () -> {
      current.settle();
      current = own;
      record.run();
    };
  }

  public void allHaveEnded() {
    used = 0;
  }

  @Override
  public void beginRecord(Object key) {
    current.beginRecord(key);
  }

  @Override
  public void beginTimer(long reachedEventTime) {
    current.beginTimer(reachedEventTime);
  }

  @Override
  public void settle() {
    current.settle();
  }

  @Override
  public void read(Cell<?> cell) {
    current.read(cell);
  }

  @Override
  public <V> V lookedUp(Cell<V> cell) {
    return current.lookedUp(cell);
  }

  @Override
  public void copied(Object value, Object copy) {
    current.copied(value, copy);
  }

  @Override
  public <V> V scanned(Cell<V> cell) {
    return current.scanned(cell);
  }

  @Override
  public void written(Cell<?> cell) {
    current.written(cell);
  }

  @Override
  public void added(Cell<?> cell) {
    current.added(cell);
  }

  @Override
  public void moved(Cell<?> from, Cell<?> to) {
    current.moved(from, to);
  }

  @Override
  public void merged(Cell<?> into, Cell<?> from) {
    current.merged(into, from);
  }

  @Override
  <T> StreamRecord<T> unpacked(StreamRecord<T> row) {
    return current.unpacked(row);
  }

  @Override
  long lineageOfRow(String output, @Nullable Object row) {
    return current.lineageOfRow(output, row);
  }
}
