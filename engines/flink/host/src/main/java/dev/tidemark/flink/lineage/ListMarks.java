package dev.tidemark.flink.lineage;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the marks of lists in state in line with their elements, whatever a function does to them
 * during one call. An element that was read keeps its mark, by identity, in whichever list it ends
 * up. Any other stands for the record in hand.
 */
final class ListMarks {
  private final ArrayList<Cell<?>> touched = new ArrayList<>();
  private final ArrayList<@Nullable Object> elements = new ArrayList<>();
  private final ArrayList<@Nullable Mark> marks = new ArrayList<>();
  private final BitSet matched = new BitSet();
  private final Lists values = new Lists();
  private final Originals originals;

  ListMarks(Originals originals) {
    this.originals = originals;
  }

  /** How many elements the call has read. */
  int size() {
    return elements.size();
  }

  @Nullable Object element(int index) {
    return elements.get(index);
  }

  @Nullable Mark mark(int index) {
    return marks.get(index);
  }

  /** Notes a list's elements as they were before the call, unless it has touched the list. */
  void open(Cell<?> cell, List<?> list) {
    if (!changed(cell)) {
      return;
    }
    ArrayList<?> indexed = indexed(list);
    for (int i = 0; i < indexed.size(); i++) {
      elements.add(indexed.get(i));
      marks.add(cell.mark(i));
    }
  }

  @SuppressWarnings("NonApiType") // Its calls are inlined.
  private static ArrayList<?> indexed(List<?> list) {
    return list instanceof ArrayList<?> array ? array : new ArrayList<>(list);
  }

  /** Whether this is the call's first touch of the cell. */
  @SuppressWarnings("ReferenceEquality")
  boolean changed(Cell<?> cell) {
    for (int i = 0; i < touched.size(); i++) {
      if (touched.get(i) == cell) {
        return false;
      }
    }
    return touched.add(cell);
  }

  void moved(Cell<?> from, Cell<?> to) {
    int index = touched.indexOf(from);
    if (index >= 0) {
      touched.set(index, to);
    }
  }

  /** An append needs no search, unless the element may be one that the call has read. */
  void appended(Cell<?> cell, List<?> list, @Nullable Mark inHand) {
    int size = list.size();
    if (!touched.isEmpty()) {
      open(cell, list.subList(0, size - 1));
      return;
    }
    if (inHand != null) {
      cell.addMark(Math.max(cell.markCount(), size - 1), inHand);
    }
  }

  boolean isSettled() {
    return touched.isEmpty();
  }

  void settle(@Nullable Mark inHand) {
    int from = 0;
    if (!originals.isEmpty()) {
      elements.replaceAll(originals::of);
    }
    for (int i = 0; i < touched.size(); i++) {
      Cell<?> cell = touched.get(i);
      List<?> list = values.of(cell.value);
      if (list == null) {
        continue;
      }
      cell.setMark(null);
      matched.clear();
      ArrayList<?> indexed = indexed(list);
      for (int element = 0; element < indexed.size(); element++) {
        int found = find(originals.of(indexed.get(element)), from);
        Mark mark = found < 0 ? inHand : marks.get(found);
        from = found < 0 ? from : found + 1;
        if (mark != null) {
          cell.addMark(element, mark);
        }
      }
    }
    touched.clear();
    elements.clear();
    marks.clear();
  }

  /** Elements mostly keep their order, so the search goes on from the last one found. */
  @SuppressWarnings("ReferenceEquality")
  private int find(@Nullable Object element, int from) {
    int size = elements.size();
    for (int step = 0; step < size; step++) {
      int index = from + step < size ? from + step : from + step - size;
      if (elements.get(index) == element && !matched.get(index)) {
        // Equal small numbers are one object, so a list matches each place once.
        matched.set(index);
        return index;
      }
    }
    return -1;
  }
}
