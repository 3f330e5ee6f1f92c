package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.plan.RelOptPredicateList;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexSimplify;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * Flink's planner simplifies a condition as if any two numbers were in order, and so turns {@code
 * NOT (x > 1)} into {@code x <= 1}. That changes what becomes of a NaN, so a query does the same.
 *
 * <p>It also merges several comparisons with constants into ranges, as it does {@code x > 1 OR x <
 * 1} into {@code x <> 1}. Whether it does depends on the plan, so there a query stops at a NaN.
 */
final class FloatConditions {
  private FloatConditions() {}

  /** One step of a plan, whose inputs stay as they are. */
  static RelNode simplifiedIn(RelNode step) {
    RexBuilder rex = step.getCluster().getRexBuilder();
    if (step instanceof Filter filter && changes(filter.getCondition(), rex)) {
      return filter.copy(
          filter.getTraitSet(), filter.getInput(), simplified(filter.getCondition(), rex));
    } else if (step instanceof Join join && changes(join.getCondition(), rex)) {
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

  private static boolean changes(RexNode condition, RexBuilder rex) {
    return ordersFloats(condition) || !stoppingAtNaN(condition, rex).equals(condition);
  }

  private static RexNode simplified(RexNode condition, RexBuilder rex) {
    // Calcite's executor would compute constants by its own rules, so this one computes none.
    RexSimplify rules =
        new RexSimplify(
            rex, RelOptPredicateList.EMPTY, (builder, constants, into) -> into.addAll(constants));
    // These rules merge some ranges themselves, and show others only once a NOT is gone.
    RexNode simple =
        RexUtil.flatten(
            rex,
            RexUtil.expandSearch(
                rex, null, rules.simplifyUnknownAsFalse(stoppingAtNaN(condition, rex))));
    return RexUtil.flatten(rex, stoppingAtNaN(simple, rex));
  }

  private static RexNode stoppingAtNaN(RexNode condition, RexBuilder rex) {
    if (!(condition instanceof RexCall call) || !call.isA(List.of(SqlKind.AND, SqlKind.OR))) {
      return condition;
    }
    Calls calls = new Calls(rex);
    List<Bound> bounds = call.getOperands().stream().flatMap(Bound::of).toList();
    List<RexNode> all = new ArrayList<>();
    bounds.stream()
        .filter(one -> bounds.stream().anyMatch(other -> one.mergesWith(other, call.getKind())))
        .map(bound -> calls.as(SqlTypeName.DOUBLE, bound.value))
        .distinct()
        .map(
            x ->
                calls.of(
                    Operators.class, "hasAPlace", calls.type(SqlTypeName.BOOLEAN, x.getType()), x))
        .forEach(test -> all.add(rex.makeCall(SqlStdOperatorTable.IS_NOT_FALSE, test)));
    all.add(
        call.clone(
            call.getType(),
            call.getOperands().stream().map(each -> stoppingAtNaN(each, rex)).toList()));
    return all.size() == 1 ? all.get(0) : rex.makeCall(SqlStdOperatorTable.AND, all);
  }

  /** A comparison of a float with a constant, which stands on the right. */
  private record Bound(RexNode value, SqlKind kind, double constant) {
    static Stream<Bound> of(RexNode test) {
      if (!(test instanceof RexCall call) || !call.isA(SqlKind.BINARY_COMPARISON)) {
        return Stream.empty();
      }
      // Beside a decimal, Comparisons has made it a test of their order.
      List<RexNode> sides =
          call.getOperands().get(0) instanceof RexCall order
                  && order.getOperator().getName().startsWith("Operators_order_")
              ? order.getOperands()
              : call.getOperands();
      return Stream.concat(
          of(sides.get(0), call.getKind(), sides.get(1)),
          of(sides.get(1), call.getKind().reverse(), sides.get(0)));
    }

    private static Stream<Bound> of(RexNode value, SqlKind kind, RexNode other) {
      return SqlTypeUtil.isApproximateNumeric(value.getType())
              && withoutCasts(other) instanceof RexLiteral literal
              && literal.getValue() instanceof Number number
          ? Stream.of(new Bound(value, kind, number.doubleValue()))
          : Stream.empty();
    }

    private static RexNode withoutCasts(RexNode value) {
      return RexUtil.removeCast(value) instanceof RexCall call
              && call.getOperator().getName().startsWith("Casts_floating_")
          ? call.getOperands().get(0)
          : RexUtil.removeCast(value);
    }

    /** Whether the two can become a test of another kind: for all values, or all but some. */
    boolean mergesWith(Bound other, SqlKind junction) {
      boolean meet =
          junction == SqlKind.OR
              && (kind == SqlKind.GREATER_THAN || kind == SqlKind.GREATER_THAN_OR_EQUAL)
              && (other.kind == SqlKind.LESS_THAN || other.kind == SqlKind.LESS_THAN_OR_EQUAL)
              && constant <= other.constant;
      return value.equals(other.value)
          && (meet || (kind == SqlKind.NOT_EQUALS && other.kind != SqlKind.NOT_EQUALS));
    }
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
