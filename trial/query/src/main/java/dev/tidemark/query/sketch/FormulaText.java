package dev.tidemark.query.sketch;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.calcite.rel.core.AggregateCall;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexOver;
import org.apache.calcite.rex.RexSubQuery;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Spells a query's expression as a contract's formula, where those have the like.
 *
 * @param columns the field that each column of the expression's input is, or null
 * @param overs the field that each total of {@code OVER} is
 * @param guesses whether a {@code CASE} takes a condition that it cannot spell to hold
 */
record FormulaText(
    List<@Nullable String> columns, Map<RexNode, String> overs, boolean guesses, RexBuilder rex) {
  Optional<String> of(RexNode node) {
    if (node instanceof RexInputRef column) {
      return field(column.getIndex());
    }
    if (node instanceof RexLiteral literal) {
      return of(literal);
    }
    if (node instanceof RexOver) {
      return Optional.ofNullable(overs.get(node)).map(name -> "`" + name + "`");
    }
    if (!(node instanceof RexCall call) || node instanceof RexSubQuery) {
      return Optional.empty();
    }
    if (call.isA(SqlKind.SEARCH)) {
      return of(RexUtil.expandSearch(rex, null, call));
    }
    boolean choice = call.isA(SqlKind.CASE);
    if (choice && guardsASum(call.getOperands().get(0))) {
      return of(call.getOperands().get(1));
    }
    List<String> operands = new ArrayList<>();
    for (RexNode operand : call.getOperands()) {
      boolean guessed = guesses && choice && SqlTypeUtil.isBoolean(operand.getType());
      of(operand).or(() -> Optional.of("true").filter(any -> guessed)).ifPresent(operands::add);
    }
    return operands.size() < call.getOperands().size() || operands.isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(of(call, operands));
  }

  Optional<String> of(AggregateCall total) {
    Optional<String> term =
        total.getArgList().isEmpty() ? Optional.of("1") : field(total.getArgList().get(0));
    if (total.hasFilter()) {
      term =
          term.flatMap(
              all -> field(total.filterArg).map(when -> "if(%s, %s, null)".formatted(when, all)));
    }
    return term.filter(any -> !total.isDistinct())
        .map(each -> totalOf(total.getAggregation().getKind(), each, total.getType()));
  }

  Optional<String> totalOf(RexOver over) {
    return (over.getOperands().isEmpty() ? Optional.of("1") : of(over.getOperands().get(0)))
        .filter(any -> !over.isDistinct())
        .map(term -> totalOf(over.getKind(), term, over.getType()));
  }

  /** Calcite writes a sum over a frame as a choice on whether the frame has any value. */
  static boolean guardsASum(RexNode condition) {
    return condition instanceof RexCall call
        && call.isA(SqlKind.GREATER_THAN)
        && call.getOperands().get(0) instanceof RexOver count
        && count.isA(SqlKind.COUNT)
        && call.getOperands().get(1) instanceof RexLiteral least
        && Long.valueOf(0).equals(least.getValueAs(Long.class));
  }

  private static @Nullable String totalOf(SqlKind function, String term, RelDataType type) {
    return switch (function) {
      case COUNT -> term.equals("1") ? "count()" : "count(" + term + ")";
      case SUM, SUM0 -> "sum(" + term + ")";
      case MIN -> "min(" + term + ")";
      case MAX -> "max(" + term + ")";
      case AVG -> (SqlTypeUtil.isIntType(type) ? "trunc(avg(%s))" : "avg(%s)").formatted(term);
      default -> null;
    };
  }

  private Optional<String> field(int column) {
    return Optional.ofNullable(columns.get(column)).map(name -> "`" + name + "`");
  }

  private static Optional<String> of(RexLiteral literal) {
    RelDataType type = literal.getType();
    if (literal.isNull()) {
      return Optional.of("null");
    } else if (SqlTypeUtil.isBoolean(type)) {
      return Optional.of(String.valueOf(literal.isAlwaysTrue()));
    } else if (SqlTypeUtil.isCharacter(type)) {
      return Optional.of("'" + literal.getValueAs(String.class) + "'");
    } else if (SqlTypeUtil.isApproximateNumeric(type)) {
      return Optional.ofNullable(literal.getValueAs(Double.class))
          .map(value -> "double(" + value + ")");
    }
    boolean number =
        SqlTypeUtil.isExactNumeric(type)
            || SqlTypeName.DAY_INTERVAL_TYPES.contains(type.getSqlTypeName());
    return Optional.ofNullable(number ? literal.getValueAs(BigDecimal.class) : null)
        .map(BigDecimal::toPlainString);
  }

  private @Nullable String of(RexCall call, List<String> operands) {
    String first = operands.get(0);
    String name = call.getOperator().getName().toLowerCase(Locale.ROOT);
    return switch (call.getKind()) {
      case EQUALS,
          NOT_EQUALS,
          LESS_THAN,
          LESS_THAN_OR_EQUAL,
          GREATER_THAN,
          GREATER_THAN_OR_EQUAL,
          AND,
          OR,
          PLUS,
          MINUS,
          TIMES ->
          "(" + String.join(" " + name.replace("datetime_plus", "+") + " ", operands) + ")";
      case MOD -> "(" + String.join(" % ", operands) + ")";
      case DIVIDE ->
          (SqlTypeUtil.isIntType(call.getType()) ? "trunc(" : "(")
              + String.join(" / ", operands)
              + ")";
      case MINUS_PREFIX -> "(-" + first + ")";
      case NOT -> "(not " + first + ")";
      case IS_TRUE -> "coalesce(" + first + ", false)";
      case IS_NULL -> "is_null(" + first + ")";
      case IS_NOT_NULL -> "(not is_null(" + first + "))";
      case CASE -> cases(operands);
      case CAST -> cast(first, call.getOperands().get(0).getType(), call.getType());
      default ->
          switch (name) {
            case "abs", "round", "floor", "ceil", "least", "greatest", "coalesce", "if" ->
                name + "(" + String.join(", ", operands) + ")";
            case "truncate" -> "trunc(" + String.join(", ", operands) + ")";
            case "unix_millis" -> first;
            case "lower", "upper" -> guesses ? first : null;
            default -> null;
          };
    };
  }

  private static String cases(List<String> parts) {
    return parts.size() < 3
        ? parts.get(0)
        : "if(%s, %s, %s)"
            .formatted(parts.get(0), parts.get(1), cases(parts.subList(2, parts.size())));
  }

  private static @Nullable String cast(String value, RelDataType from, RelDataType to) {
    if (!SqlTypeUtil.isNumeric(from) || !SqlTypeUtil.isNumeric(to)) {
      return from.getFamily().equals(to.getFamily()) ? value : null;
    } else if (SqlTypeUtil.isApproximateNumeric(to)) {
      return "double(" + value + ")";
    } else if (SqlTypeUtil.isExactNumeric(from) && from.getScale() <= to.getScale()) {
      return value;
    }
    return SqlTypeUtil.isIntType(to)
        ? "trunc(" + value + ")"
        : "round(" + value + ", " + to.getScale() + ")";
  }
}
