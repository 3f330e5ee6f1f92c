package dev.tidemark.query.run;

import org.jspecify.annotations.Nullable;

/** Takes rows. It may keep one, but never changes it. A column that nobody reads may be null. */
public interface RowSink {
  void accept(@Nullable Object[] row);
}
