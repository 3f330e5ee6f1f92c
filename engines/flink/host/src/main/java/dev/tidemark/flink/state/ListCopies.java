package dev.tidemark.flink.state;

import dev.tidemark.flink.internals.Copier;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies the lists of one list state. Most jobs read a list, drop a few elements, and write the rest
 * back. The state then keeps its own copy of each element that has come back as it left. Nobody
 * changes such a copy, so the job cannot tell.
 */
final class ListCopies {
  private static final Object[] NONE = {};

  private final Copier elements;

  /** The list that was last read, to which the state only appends. */
  private List<?> stored = List.of();

  /** The job's copies of its elements, in an array that the job cannot rearrange. */
  private Object[] lent = NONE;

  ListCopies(Copier elements) {
    this.elements = elements;
  }

  Object forTheJob(@Nullable Object list) {
    stored = (List<?>) Objects.requireNonNull(list);
    ArrayList<@Nullable Object> copies = new ArrayList<>(stored);
    elements.copyEach(copies);
    lent = copies.toArray();
    return copies;
  }

  @SuppressWarnings("ReferenceEquality")
  Object forTheState(@Nullable Object list) {
    ArrayList<@Nullable Object> copies = new ArrayList<>((List<?>) Objects.requireNonNull(list));
    // Elements mostly keep their order. If they do not, searching would cost more than copying.
    long stepsLeft = 2L * lent.length;
    int next = 0;
    for (int i = 0; i < copies.size(); i++) {
      Object element = Objects.requireNonNull(copies.get(i));
      int at = next;
      while (at < lent.length && lent[at] != element && stepsLeft-- > 0) {
        at++;
      }
      boolean wasLent = at < lent.length && lent[at] == element;
      next = wasLent ? at + 1 : next;
      boolean unchanged = wasLent && elements.standsFor(stored.get(at), element);
      copies.set(i, unchanged ? stored.get(at) : elements.copy(element));
    }
    return copies;
  }
}
