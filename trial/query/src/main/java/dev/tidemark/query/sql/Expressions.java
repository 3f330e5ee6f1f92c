package dev.tidemark.query.sql;

import java.lang.reflect.Method;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.calcite.avatica.util.TimeUnitRange;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexShuttle;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.fun.SqlTrimFunction.Flag;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Rewrites expressions so that they compute as Flink's do, but that an overflow never wraps. */
final class Expressions extends RexShuttle {
  private static final Map<SqlKind, SqlOperator> CHECKED =
      Map.of(
          SqlKind.PLUS, SqlStdOperatorTable.CHECKED_PLUS,
          SqlKind.MINUS, SqlStdOperatorTable.CHECKED_MINUS,
          SqlKind.TIMES, SqlStdOperatorTable.CHECKED_MULTIPLY,
          SqlKind.DIVIDE, SqlStdOperatorTable.CHECKED_DIVIDE);

  private static final List<SqlOperator> DIVISIONS =
      List.of(SqlStdOperatorTable.DIVIDE, SqlStdOperatorTable.MOD);

  /** Calcite counts these from the start of the minute. */
  private static final Map<TimeUnitRange, Integer> PARTS_OF_A_SECOND =
      Map.of(
          TimeUnitRange.MILLISECOND,
          1_000,
          TimeUnitRange.MICROSECOND,
          1_000_000,
          TimeUnitRange.NANOSECOND,
          1_000_000_000);

  private final RexBuilder rex;
  private final Calls calls;

  Expressions(RexBuilder rex) {
    this.rex = rex;
    calls = new Calls(rex);
  }

  @Override
  public RexNode visitOver(RexOver over) {
    return new Totals(calls).mend((RexOver) super.visitOver(over));
  }

  @Override
  public RexNode visitCall(RexCall original) {
    RexCall call = withDivisibleTime((RexCall) super.visitCall(original));
    RelDataType type = call.getType();
    List<RexNode> operands = call.getOperands();
    String name = call.getOperator().getName();
    if (call.getOperator() instanceof JobFunction function) {
      return function.callWith(operands, type, calls);
    }
    Optional<Method> own = Functions.methodOf(call.getOperator(), operands.size());
    if (own.isPresent()) {
      return calls.of(own.get(), type, argumentsOf(own.get(), operands));
    }
    if (name.equals("CONCAT_WS")) {
      return joined(operands.get(0), operands.subList(1, operands.size()), type);
    }
    if (call.getKind() == SqlKind.CAST) {
      return calls.cast(type, operands.get(0));
    }
    if (call.getKind() == SqlKind.AND || call.getKind() == SqlKind.OR) {
      return call.clone(
          type,
          IntStream.range(0, operands.size())
              .mapToObj(place -> guarded(call, place, original.getOperands().get(place)))
              .toList());
    }
    if (call.getKind() == SqlKind.TRIM) {
      Flag side = ((RexLiteral) operands.get(0)).getValueAs(Flag.class);
      return calls.of(
          Operators.class,
          "trimmed",
          type,
          operands.get(2),
          operands.get(1),
          rex.makeLiteral(side != Flag.TRAILING),
          rex.makeLiteral(side != Flag.LEADING));
    }
    if ((call.getKind() == SqlKind.CASE || name.equals("SIGN")) && SqlTypeUtil.isDecimal(type)) {
      return calls.cast(type, call);
    }
    if (name.equals("ROUND") || name.equals("TRUNCATE")) {
      return exactly(
          name, type, operands.get(0), operands.size() > 1 ? operands.get(1) : calls.number(0));
    }
    if (call.isA(SqlKind.BINARY_ARITHMETIC)
        && operands.stream().allMatch(each -> SqlTypeUtil.isNumeric(each.getType()))) {
      return arithmetic(call);
    }
    Integer inASecond =
        call.getKind() == SqlKind.EXTRACT ? PARTS_OF_A_SECOND.get(unitAt(call, 0)) : null;
    return inASecond == null
        ? call
        : rex.makeCall(type, SqlStdOperatorTable.MOD, List.of(call, calls.number(inASecond)));
  }

  /** See {@link Operators#divisible}. */
  private RexCall withDivisibleTime(RexCall call) {
    if (!takesATimeApart(call)) {
      return call;
    }
    return call.clone(
        call.getType(),
        call.getOperands().stream()
            .map(
                each ->
                    SqlTypeUtil.isTimestamp(each.getType())
                        ? calls.of(Operators.class, "divisible", each.getType(), each)
                        : each)
            .toList());
  }

  private static boolean takesATimeApart(RexCall call) {
    RelDataType type = call.getType();
    return switch (call.getKind()) {
      case EXTRACT -> unitAt(call, 0) != TimeUnitRange.EPOCH;
      case FLOOR ->
          call.getOperands().size() == 2
              && (unitAt(call, 1).startUnit.yearMonth || unitAt(call, 1) == TimeUnitRange.WEEK);
      case CAST ->
          SqlTypeUtil.isDatetime(type)
              && (!SqlTypeUtil.isTimestamp(type)
                  || type.getPrecision()
                      < Math.min(3, call.getOperands().get(0).getType().getPrecision()));
      default -> false;
    };
  }

  private static TimeUnitRange unitAt(RexCall call, int place) {
    return Objects.requireNonNull(
        ((RexLiteral) call.getOperands().get(place)).getValueAs(TimeUnitRange.class));
  }

  private RexNode joined(RexNode separator, List<RexNode> values, RelDataType type) {
    RelDataType text =
        rex.getTypeFactory().createTypeWithNullability(calls.type(SqlTypeName.VARCHAR, type), true);
    RexNode all =
        values.stream()
            .reduce((sofar, next) -> calls.of(Joined.class, "with", text, separator, sofar, next))
            .orElseThrow();
    return calls.of(Joined.class, "finished", type, separator, all);
  }

  /** Flink skips a term once those before it have decided, as in {@code n <> 0 AND x / n > 1}. */
  private RexNode guarded(RexCall terms, int place, RexNode unmended) {
    RexNode term = terms.getOperands().get(place);
    if (place == 0
        || DIVISIONS.stream().allMatch(each -> RexUtil.findOperatorCall(each, unmended) == null)) {
      return term;
    }
    boolean deciding = terms.getKind() == SqlKind.OR;
    List<RexNode> before = terms.getOperands().subList(0, place);
    RexNode decided =
        deciding
            ? rex.makeCall(SqlStdOperatorTable.IS_TRUE, RexUtil.composeDisjunction(rex, before))
            : rex.makeCall(SqlStdOperatorTable.IS_FALSE, RexUtil.composeConjunction(rex, before));
    return rex.makeCall(
        term.getType(),
        SqlStdOperatorTable.CASE,
        List.of(decided, rex.makeLiteral(deciding), term));
  }

  private List<RexNode> argumentsOf(Method method, List<RexNode> operands) {
    return IntStream.range(0, operands.size())
        .mapToObj(
            place ->
                method.getParameterTypes()[place] == double.class
                    ? calls.as(SqlTypeName.DOUBLE, operands.get(place))
                    : operands.get(place))
        .toList();
  }

  private RexNode arithmetic(RexCall call) {
    RelDataType type = call.getType();
    List<RexNode> operands = call.getOperands();
    if (SqlTypeUtil.isApproximateNumeric(type)) {
      return call.clone(
          type, operands.stream().map(each -> calls.as(type.getSqlTypeName(), each)).toList());
    }
    SqlOperator checked = CHECKED.get(call.getKind());
    return checked != null && SqlTypeUtil.isIntType(type)
        ? rex.makeCall(type, checked, operands)
        : exactly(call.getKind().name(), type, operands.get(0), operands.get(1));
  }

  /** Computes with one of the {@link Decimals}. */
  private RexNode exactly(String name, RelDataType type, RexNode left, RexNode right) {
    RelDataType unbounded = calls.type(SqlTypeName.DECIMAL, type);
    return calls.cast(
        type, calls.of(Decimals.class, name.toLowerCase(Locale.ROOT), unbounded, left, right));
  }
}
