package dev.tidemark.query.run;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Objects;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.rex.RexWindow;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/**
 * A filter that keeps only the first rows by a {@code ROW_NUMBER}, which is all that its projection
 * has of {@code OVER}.
 */
record Top(RexWindow window, int rows) {
  /** A join's row needs only its first partners, by a column of theirs. */
  record Nearest(int column, boolean greatest, int rows) {}

  static @Nullable Top of(Filter filter, Project project) {
    if (project.getProjects().stream().filter(RexOver::containsOver).count() != 1) {
      return null;
    }
    for (RexNode term : RelOptUtil.conjunctions(filter.getCondition())) {
      if (term instanceof RexCall call
          && call.isA(List.of(SqlKind.EQUALS, SqlKind.LESS_THAN, SqlKind.LESS_THAN_OR_EQUAL))
          && call.getOperands().get(0) instanceof RexInputRef column
          && project.getProjects().get(column.getIndex()) instanceof RexOver over
          && over.isA(SqlKind.ROW_NUMBER)
          && RexUtil.removeCast(call.getOperands().get(1)) instanceof RexLiteral most
          && !most.isNull()) {
        return new Top(
            over.getWindow(),
            Ints.saturatedCast(Objects.requireNonNull(most.getValueAs(Long.class))));
      }
    }
    return null;
  }

  /** That is an as-of join in other words, if all pairs of a left row are ranked together. */
  @Nullable Nearest in(Join join) {
    int split = Steps.widthOf(join.getLeft());
    return (join.getJoinType() == JoinRelType.INNER || join.getJoinType() == JoinRelType.LEFT)
            && RelOptUtil.InputFinder.bits(window.partitionKeys, null).length() <= split
            && !window.orderKeys.isEmpty()
            && window.orderKeys.get(0).left instanceof RexInputRef column
            && column.getIndex() >= split
        ? new Nearest(
            column.getIndex() - split,
            window.orderKeys.get(0).getDirection().isDescending(),
            Math.max(1, rows))
        : null;
  }
}
