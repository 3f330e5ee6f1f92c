package dev.tidemark.flink.lineage;

import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Carries lineage through one keyed operator, whose state parts a row from the record that caused
 * it. It is told of each call into the operator and of each use of state, and says what each
 * emitted row stems from.
 *
 * <p>This base class follows no state: a row stems from the record in hand.
 */
public class Tracer {
  final Register register;

  /** The lineage of the record in hand, or 0 in a timer. */
  long input;

  @Nullable Object key;

  public Tracer(Register register) {
    this.register = register;
  }

  /** For one that passes its calls on to another. */
  protected Tracer(Tracer next) {
    this(next.register);
  }

  /** The tracer for the state of this name. */
  public Tracer of(String state) {
    return this;
  }

  public void beginRecord(Object current) {
    key = current;
    input = register.lineage();
  }

  /** Said before the timers that it fires. */
  public void watermarkArrives(long time) {}

  /** Begins a timer's call. A processing-time timer has reached every event time. */
  public void beginTimer(long reachedEventTime) {
    input = 0;
  }

  /** Brings the marks of all cells up to date, before a snapshot. */
  public void settle() {}

  /** The operator looks a value up. */
  public void read(Cell<?> cell) {}

  /** As {@link #read}, and returns what the operator is to see. */
  public <V> V lookedUp(Cell<V> cell) {
    read(cell);
    return cell.value;
  }

  /** A backend that keeps bytes has copied a value, on its way into state or out of it. */
  public void copied(Object value, Object copy) {}

  /** The operator comes upon a value as it iterates. Returns what it is to see. */
  public <V> V scanned(Cell<V> cell) {
    return lookedUp(cell);
  }

  /** The operator has replaced a value. */
  public void written(Cell<?> cell) {}

  /** The operator has appended so many elements to a list, which counts as read and written. */
  public void extended(Cell<?> cell, int count) {
    written(cell);
  }

  /** A cell's contents have gone into another, which takes its place in state. */
  public void moved(Cell<?> from, Cell<?> to) {}

  /** The record in hand has been folded into a value, or appended to a list. */
  public void added(Cell<?> cell) {}

  /** One session's value has been folded into another's. */
  public void merged(Cell<?> into, Cell<?> from) {}

  /** The row as the next operator is to see it. */
  <T> StreamRecord<T> unpacked(StreamRecord<T> row) {
    return row;
  }

  /** The lineage of the row that the operator is emitting, to the output of this name. */
  long lineageOfRow(String output, @Nullable Object row) {
    return input;
  }
}
