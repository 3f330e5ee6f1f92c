package dev.tidemark.flink.internals;

import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Copies the values of one serializer. */
public interface Copier {
  @Nullable Object copy(@Nullable Object from);

  /**
   * Whether a copy that nobody has changed would do as a new copy of the value. It may say no when
   * it cannot tell.
   */
  default boolean standsFor(Object copy, Object value) {
    return false;
  }

  /** Replaces each with its copy. */
  @SuppressWarnings("NonApiType") // Its calls are inlined.
  default void copyEach(ArrayList<@Nullable Object> values) {
    for (int i = 0; i < values.size(); i++) {
      values.set(i, copy(values.get(i)));
    }
  }
}
