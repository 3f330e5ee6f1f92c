package dev.tidemark.query.sql;

import com.google.common.collect.ImmutableList;
import java.util.Objects;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalAsofJoin;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexUtil;

/**
 * Calcite's {@code ASOF JOIN} finds the closest row only if its match names the right side first.
 * With {@code trade.ts >= rate.ts} it finds the oldest. So such a match is turned round.
 */
final class AsOfJoins {
  private AsOfJoins() {}

  static RelNode mend(LogicalAsofJoin join) {
    RexCall match = (RexCall) join.getMatchCondition();
    if (!match.getOperands().stream().allMatch(RexInputRef.class::isInstance)) {
      throw new IllegalArgumentException("MATCH_CONDITION must compare two columns of one type");
    }
    int first = ((RexInputRef) match.getOperands().get(0)).getIndex();
    return first >= join.getLeft().getRowType().getFieldCount()
        ? join
        : LogicalAsofJoin.create(
            join.getLeft(),
            join.getRight(),
            join.getHints(),
            join.getCondition(),
            Objects.requireNonNull(RexUtil.invert(join.getCluster().getRexBuilder(), match)),
            join.getJoinType(),
            ImmutableList.of());
  }
}
