package dev.tidemark.query.run;

import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/** Compiled expressions. It is public for the generated code. */
public interface Formula {
  /** Gives a value for each. */
  @Nullable Object[] of(@Nullable Object[] row);

  static Formula compiled(RexNode expression, RelDataType row, RexBuilder rex) {
    return new Formulas(rex).of(List.of(expression), row);
  }

  /** Whether its one expression is true. */
  default boolean holdsFor(@Nullable Object[] row) {
    return Boolean.TRUE.equals(of(row)[0]);
  }
}
