package dev.tidemark.query.sql;

import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.type.SqlTypeName;

/** Compares two numbers as Flink does. Calcite would cast both to a type that may hold neither. */
record Comparisons(Calls calls) {
  private static final List<SqlTypeName> WIDER =
      List.of(SqlTypeName.DOUBLE, SqlTypeName.REAL, SqlTypeName.BIGINT, SqlTypeName.INTEGER);

  RexNode of(SqlOperator comparison, RexNode left, RexNode right) {
    List<RexNode> sides = alike(List.of(left, right));
    return switch (comparison.getKind()) {
      case IS_DISTINCT_FROM, IS_NOT_DISTINCT_FROM ->
          RelOptUtil.isDistinctFrom(
              calls.rex(),
              sides.get(0),
              sides.get(1),
              comparison.getKind() == SqlKind.IS_NOT_DISTINCT_FROM);
      default -> calls.rex().makeCall(comparison, sides);
    };
  }

  /** Two values of one type, in the same order as those given. */
  private List<RexNode> alike(List<RexNode> sides) {
    List<SqlTypeName> types = sides.stream().map(side -> side.getType().getSqlTypeName()).toList();
    if (!types.contains(SqlTypeName.DECIMAL)) {
      SqlTypeName wider =
          WIDER.stream().filter(types::contains).findFirst().orElse(SqlTypeName.INTEGER);
      return sides.stream().map(side -> calls.as(wider, side)).toList();
    }
    if (types.stream().anyMatch(SqlTypeName.APPROX_TYPES::contains)) {
      RexNode[] doubles =
          sides.stream().map(side -> calls.as(SqlTypeName.DOUBLE, side)).toArray(RexNode[]::new);
      RelDataType order =
          calls.type(
              SqlTypeName.INTEGER, doubles[doubles[0].getType().isNullable() ? 0 : 1].getType());
      return List.of(calls.of(Operators.class, "order", order, doubles), calls.number(0));
    }
    int scale = Math.max(sides.get(0).getType().getScale(), sides.get(1).getType().getScale());
    return sides.stream().map(side -> scaled(side, scale)).toList();
  }

  /** Unlike a cast, it does not mind more than 38 digits. */
  private RexNode scaled(RexNode number, int scale) {
    RelDataTypeFactory types = calls.rex().getTypeFactory();
    RelDataType type =
        types.createTypeWithNullability(
            types.createSqlType(SqlTypeName.DECIMAL, Types.DECIMAL_DIGITS, scale),
            number.getType().isNullable());
    return calls.of(Decimals.class, "round", type, number, calls.number(scale));
  }
}
