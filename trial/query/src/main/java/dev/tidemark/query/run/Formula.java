package dev.tidemark.query.run;

import org.jspecify.annotations.Nullable;

/** Compiled expressions. It is public for the generated code. */
public interface Formula {
  /** Gives a value for each. */
  @Nullable Object[] of(@Nullable Object[] row);

  /** Whether its one expression is true. */
  default boolean holdsFor(@Nullable Object[] row) {
    return Boolean.TRUE.equals(of(row)[0]);
  }
}
