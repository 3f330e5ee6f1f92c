package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.util.ImmutableBitSet;

/** A step's columns, and after them the expressions that a later step needs as columns. */
final class Columns {
  final RelNode step;
  final List<RexNode> more = new ArrayList<>();
  private ImmutableBitSet read;

  Columns(RelNode step, ImmutableBitSet read) {
    this.step = step;
    this.read = read;
  }

  int placeOf(RexNode expression) {
    if (expression instanceof RexInputRef column) {
      read = read.set(column.getIndex());
      return column.getIndex();
    }
    if (!more.contains(expression)) {
      more.add(expression);
    }
    return Steps.widthOf(step) + more.indexOf(expression);
  }

  Rows rows(Steps steps, Function<ImmutableBitSet, Rows> rowsWith) {
    return steps.extended(step, read, more, rowsWith);
  }

  Rows rows(Steps steps) {
    return steps.extended(step, read, more);
  }
}
