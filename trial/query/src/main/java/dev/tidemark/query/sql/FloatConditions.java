package dev.tidemark.query.sql;

import java.util.List;
import org.apache.calcite.plan.RelOptPredicateList;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSimplify;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * Flink's planner simplifies a condition as if any two numbers were in order, and so turns {@code
 * NOT (x > 1)} into {@code x <= 1}. That changes what becomes of a NaN, so a query does the same.
 */
final class FloatConditions {
  private FloatConditions() {}

  /** One step of a plan, whose inputs stay as they are. */
  static RelNode simplifiedIn(RelNode step) {
    RexBuilder rex = step.getCluster().getRexBuilder();
    if (step instanceof Filter filter && ordersFloats(filter.getCondition())) {
      return filter.copy(
          filter.getTraitSet(), filter.getInput(), simplified(filter.getCondition(), rex));
    } else if (step instanceof Join join && ordersFloats(join.getCondition())) {
      return join.copy(
          join.getTraitSet(),
          simplified(join.getCondition(), rex),
          join.getLeft(),
          join.getRight(),
          join.getJoinType(),
          join.isSemiJoinDone());
    }
    return step;
  }

  private static RexNode simplified(RexNode condition, RexBuilder rex) {
    // Calcite's executor would compute constants by its own rules, so this one computes none.
    RexSimplify rules =
        new RexSimplify(
            rex, RelOptPredicateList.EMPTY, (builder, constants, into) -> into.addAll(constants));
    return RexUtil.flatten(
        rex, RexUtil.expandSearch(rex, null, rules.simplifyUnknownAsFalse(condition)));
  }

  private static boolean ordersFloats(RexNode condition) {
    List<RexNode> operands = condition instanceof RexCall call ? call.getOperands() : List.of();
    return operands.stream()
        .anyMatch(
            operand ->
                (condition.isA(SqlKind.ORDER_COMPARISON)
                        && SqlTypeUtil.isApproximateNumeric(operand.getType()))
                    || ordersFloats(operand));
  }
}
