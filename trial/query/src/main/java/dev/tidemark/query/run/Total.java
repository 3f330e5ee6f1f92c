package dev.tidemark.query.run;

import org.jspecify.annotations.Nullable;

/** An aggregate's state for one group or frame. */
interface Total {
  void add(@Nullable Object[] row);

  /** Takes out the earliest row, and says whether it could. If not, it is of no more use. */
  default boolean remove(@Nullable Object[] row) {
    return false;
  }

  @Nullable Object result();
}
