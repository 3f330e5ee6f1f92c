package dev.tidemark.flink.internals;

import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Copies the values of one serializer. */
public interface Copier {
  @Nullable Object copy(@Nullable Object from);

  /** Replaces each with its copy. */
  @SuppressWarnings("NonApiType") // Its calls are inlined.
  default void copyEach(ArrayList<@Nullable Object> values) {
    for (int i = 0; i < values.size(); i++) {
      values.set(i, copy(values.get(i)));
    }
  }
}
