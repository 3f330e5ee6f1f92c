package dev.tidemark.flink.state;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.function.UnaryOperator;

/** A stored list as the job sees it. Each element is copied when the job first reaches it. */
final class LazyCopies extends AbstractList<Object> implements RandomAccess {
  /** State only appends to it. */
  private final List<?> stored;

  private final int end;
  private final UnaryOperator<Object> copier;
  private final ArrayList<Object> own = new ArrayList<>();
  private int next;

  LazyCopies(List<?> stored, UnaryOperator<Object> copier) {
    this.stored = stored;
    this.copier = copier;
    end = stored.size();
  }

  private List<Object> upTo(int index) {
    while (own.size() <= index && next < end) {
      own.add(copier.apply(stored.get(next++)));
    }
    return own;
  }

  @Override
  public int size() {
    return own.size() + end - next;
  }

  @Override
  public Object get(int index) {
    return upTo(index).get(index);
  }

  @Override
  public Object set(int index, Object element) {
    return upTo(index).set(index, element);
  }

  @Override
  public void add(int index, Object element) {
    upTo(index).add(index, element);
    modCount++;
  }

  @Override
  public Object remove(int index) {
    modCount++;
    return upTo(index).remove(index);
  }
}
