package dev.tidemark.query.sql;

import java.util.List;
import java.util.Map;
import org.apache.calcite.avatica.util.TimeUnit;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.jspecify.annotations.Nullable;

/**
 * Converts the calls that Calcite would fold or expand by its own rules on their way into a plan.
 */
final class Conversions {
  private static final StandardConvertletTable CALCITES = StandardConvertletTable.INSTANCE;
  private static final Map<TimeUnit, Integer> MONTHS =
      Map.of(TimeUnit.MONTH, 1, TimeUnit.QUARTER, 3, TimeUnit.YEAR, 12);

  private final SqlRexContext context;
  private final SqlCall call;
  private final Calls calls;

  private Conversions(SqlRexContext context, SqlCall call) {
    this.context = context;
    this.call = call;
    calls = new Calls(context.getRexBuilder());
  }

  static @Nullable SqlRexConvertlet of(SqlCall call, Release release) {
    if (call.isA(SqlKind.AVG_AGG_FUNCTIONS)
        || Functions.methodOf(call.getOperator(), call.operandCount()).isPresent()) {
      return CALCITES::convertCall;
    }
    SqlRexConvertlet usual = CALCITES.get(call);
    return usual == null
        ? null
        : (context, same) -> {
          RexNode own = new Conversions(context, call).own(release);
          return own == null ? usual.convertCall(context, call) : own;
        };
  }

  private @Nullable RexNode own(Release release) {
    RelDataType type = typeOf(call);
    if (Validator.comparesNumbers(call, this::typeOf)) {
      return comparison();
    }
    if (type == null) {
      return null;
    }
    if (call.getKind() == SqlKind.CAST
        && SqlTypeUtil.isCharacter(type)
        && !release.knowsDigitsOfTime()) {
      RelDataType from = typeOf(call.operand(0));
      if (from != null && from.getSqlTypeName() == SqlTypeName.TIME) {
        RelDataType seconds =
            context
                .getTypeFactory()
                .createTypeWithNullability(
                    context.getTypeFactory().createSqlType(SqlTypeName.TIME, 0), from.isNullable());
        return calls.cast(type, calls.cast(seconds, operand(0)));
      }
    }
    return switch (call.getKind()) {
      case CAST ->
          (SqlTypeUtil.isDecimal(type)
                      || SqlTypeUtil.isCharacter(type)
                      || SqlTypeUtil.isBoolean(type))
                  && !SqlUtil.isNullLiteral(call.operand(0), false)
              ? calls.cast(type, operand(0))
              : null;
      case IF ->
          SqlTypeUtil.isDatetime(type)
              ? calls
                  .rex()
                  .makeCall(
                      type,
                      SqlStdOperatorTable.CASE,
                      List.of(
                          operand(0), calls.cast(type, operand(1)), calls.cast(type, operand(2))))
              : null;
      case PLUS, MINUS, TIMES, DIVIDE, MOD ->
          SqlTypeUtil.isDecimal(type)
              ? calls.rex().makeCall(type, call.getOperator(), List.of(operand(0), operand(1)))
              : null;
      case GREATEST, LEAST -> SqlTypeUtil.isApproximateNumeric(type) ? extreme(type) : null;
      case TIMESTAMP_DIFF ->
          call.operand(0) instanceof SqlIntervalQualifier unit ? months(unit, type) : null;
      default -> null;
    };
  }

  private RexNode comparison() {
    Comparisons numbers = new Comparisons(calls);
    if (!(call.getOperator() instanceof SqlBetweenOperator between)) {
      return numbers.of(call.getOperator(), operand(0), operand(1));
    }
    RexNode within =
        calls
            .rex()
            .makeCall(
                SqlStdOperatorTable.AND,
                numbers.of(SqlStdOperatorTable.GREATER_THAN_OR_EQUAL, operand(0), operand(1)),
                numbers.of(SqlStdOperatorTable.LESS_THAN_OR_EQUAL, operand(0), operand(2)));
    return between.isNegated() ? calls.rex().makeCall(SqlStdOperatorTable.NOT, within) : within;
  }

  private RexNode extreme(RelDataType type) {
    return calls.cast(
        type,
        call.getOperandList().stream()
            .map(each -> calls.as(SqlTypeName.DOUBLE, context.convertExpression(each)))
            .reduce(
                (one, other) ->
                    calls.of(
                        Operators.class,
                        call.getKind().lowerName,
                        calls.type(SqlTypeName.DOUBLE, type),
                        one,
                        other))
            .orElseThrow());
  }

  private @Nullable RexNode months(SqlIntervalQualifier unit, RelDataType type) {
    Integer each = MONTHS.get(unit.getStartUnit());
    return each == null
        ? null
        : calls.of(
            Operators.class,
            "monthsBetween",
            type,
            calls.as(SqlTypeName.TIMESTAMP, operand(1)),
            calls.as(SqlTypeName.TIMESTAMP, operand(2)),
            calls.number(each));
  }

  private RexNode operand(int place) {
    return context.convertExpression(call.operand(place));
  }

  private @Nullable RelDataType typeOf(SqlNode value) {
    return context.getValidator().getValidatedNodeTypeIfKnown(value);
  }
}
