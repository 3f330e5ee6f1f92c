package dev.tidemark.query.mutants;

import static org.apache.calcite.sql.fun.SqlStdOperatorTable.AND;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.GREATER_THAN;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.GREATER_THAN_OR_EQUAL;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.LESS_THAN;
import static org.apache.calcite.sql.fun.SqlStdOperatorTable.LESS_THAN_OR_EQUAL;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlBasicCall;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** What a job could have in the place of one node of a query. Some of it may not be valid SQL. */
final class Mistakes {
  private static final SqlParserPos NOWHERE = SqlParserPos.ZERO;

  private static final Map<SqlKind, SqlOperator> OPERATORS =
      Map.ofEntries(
          Map.entry(SqlKind.LESS_THAN, LESS_THAN_OR_EQUAL),
          Map.entry(SqlKind.LESS_THAN_OR_EQUAL, LESS_THAN),
          Map.entry(SqlKind.GREATER_THAN, GREATER_THAN_OR_EQUAL),
          Map.entry(SqlKind.GREATER_THAN_OR_EQUAL, GREATER_THAN),
          Map.entry(SqlKind.EQUALS, SqlStdOperatorTable.NOT_EQUALS),
          Map.entry(SqlKind.NOT_EQUALS, SqlStdOperatorTable.EQUALS),
          Map.entry(SqlKind.IS_NULL, SqlStdOperatorTable.IS_NOT_NULL),
          Map.entry(SqlKind.IS_NOT_NULL, SqlStdOperatorTable.IS_NULL),
          Map.entry(SqlKind.PLUS, SqlStdOperatorTable.MINUS),
          Map.entry(SqlKind.MINUS, SqlStdOperatorTable.PLUS),
          Map.entry(SqlKind.TIMES, SqlStdOperatorTable.PLUS),
          Map.entry(SqlKind.DIVIDE, SqlStdOperatorTable.MULTIPLY),
          Map.entry(SqlKind.UNION, SqlStdOperatorTable.UNION_ALL));

  private static final Map<String, String> FUNCTIONS =
      Map.ofEntries(
          Map.entry("SUM", "MAX"),
          Map.entry("AVG", "MAX"),
          Map.entry("MIN", "MAX"),
          Map.entry("MAX", "MIN"),
          Map.entry("ROUND", "TRUNCATE"),
          Map.entry("TRUNCATE", "ROUND"),
          Map.entry("FLOOR", "ROUND"),
          Map.entry("CEIL", "ROUND"),
          Map.entry("RANK", "DENSE_RANK"),
          Map.entry("DENSE_RANK", "RANK"),
          Map.entry("LAG", "LEAD"),
          Map.entry("FIRST_VALUE", "LAST_VALUE"),
          Map.entry("LAST_VALUE", "FIRST_VALUE"));

  /** A job may leave these out, and use their first operand as it is. */
  private static final Set<String> FORGOTTEN =
      Set.of(
          "ABS",
          "LOWER",
          "UPPER",
          "INITCAP",
          "LTRIM",
          "RTRIM",
          "BTRIM",
          "SUBSTRING",
          "SUBSTR",
          "LEFT",
          "RIGHT",
          "LPAD",
          "RPAD",
          "REPLACE",
          "REGEXP_REPLACE",
          "COALESCE",
          "IFNULL",
          "NULLIF",
          "ROUND",
          "TRUNCATE",
          "FLOOR",
          "CEIL");

  private Mistakes() {}

  static List<SqlNode> of(SqlNode node) {
    if (node instanceof SqlCall call) {
      return ofCall(call);
    } else if (node instanceof SqlNumericLiteral number && number.isExact()) {
      BigDecimal value = number.getValueAs(BigDecimal.class);
      return List.of(numeral(value.add(value.ulp())), numeral(value.subtract(value.ulp())));
    } else if (node instanceof SqlIntervalLiteral interval) {
      var value = interval.getValueAs(SqlIntervalLiteral.IntervalValue.class);
      return value.getIntervalLiteral().matches("[1-9]\\d{0,8}")
          ? List.of(longer(value, 1), longer(value, -1))
          : List.of();
    } else if (node instanceof SqlLiteral word && word.getValue() instanceof JoinType type) {
      return switch (type) {
        case LEFT, RIGHT -> List.of(JoinType.INNER.symbol(NOWHERE));
        case FULL -> List.of(JoinType.LEFT.symbol(NOWHERE));
        case LEFT_ASOF -> List.of(JoinType.ASOF.symbol(NOWHERE));
        default -> List.of();
      };
    }
    return List.of();
  }

  private static List<SqlNode> ofCall(SqlCall call) {
    List<SqlNode> all = new ArrayList<>();
    List<SqlNode> operands = call.getOperandList();
    SqlOperator other = OPERATORS.get(call.getKind());
    if (other != null && !other.equals(call.getOperator()) && !pairsRows(call)) {
      all.add(other.createCall(NOWHERE, operands));
    }
    switch (call.getKind()) {
      case AND, OR -> {
        for (int kept = 0; kept < 2; kept++) {
          if (!pairsRows(operands.get(1 - kept))) {
            all.add(operands.get(kept));
          }
        }
      }
      case NOT, MINUS_PREFIX, DESCENDING, FILTER -> all.add(operands.get(0));
      case GREATEST, LEAST -> all.addAll(operands);
      case BETWEEN -> all.addAll(ofBetween(call));
      case IN, NOT_IN -> all.addAll(withoutAnItem(call));
      case LIKE -> all.addAll(ofLike(call));
      default -> {}
    }
    if (call.getOperator() instanceof SqlFunction) {
      all.addAll(ofFunction(call));
    }
    all.addAll(NullMistakes.of(call));
    return all;
  }

  private static List<SqlNode> ofFunction(SqlCall call) {
    List<SqlNode> all = new ArrayList<>();
    List<SqlNode> operands = call.getOperandList();
    String name = nameOf(call);
    if (FUNCTIONS.containsKey(name)) {
      all.add(function(FUNCTIONS.get(name), call.getFunctionQuantifier(), operands));
    }
    SqlNode bare = withoutFunction(call);
    if (bare != null) {
      all.add(bare);
    } else if (call.getOperator() instanceof SqlUnresolvedFunction
        && Set.of("GREATEST", "LEAST").contains(name)) {
      all.addAll(operands);
    }
    if (call.getFunctionQuantifier() != null) {
      all.add(function(name, null, operands));
    } else if (name.equals("COUNT") && !call.isCountStar() && !isAStar(operands)) {
      all.add(function(name, null, List.of(SqlIdentifier.star(NOWHERE))));
    }
    return all;
  }

  private static boolean isAStar(List<SqlNode> operands) {
    return operands.isEmpty()
        || operands.get(0) instanceof SqlLiteral
        || (operands.get(0) instanceof SqlIdentifier name && name.isStar());
  }

  /** What a function was given, if it is one that a job could leave out. */
  static @Nullable SqlNode withoutFunction(SqlNode node) {
    if (!(node instanceof SqlCall call) || !(call.getOperator() instanceof SqlFunction)) {
      return null;
    } else if (call.getKind() == SqlKind.TRIM) {
      return call.operand(call.operandCount() - 1);
    }
    return FORGOTTEN.contains(nameOf(call)) && call.operandCount() > 0 ? call.operand(0) : null;
  }

  static String nameOf(SqlCall call) {
    return call.getOperator().getName().toUpperCase(Locale.ROOT);
  }

  /**
   * Whether it may be the key of a join. Without that the join would pair all rows with all, which
   * no search can afford, and which any trial shows.
   */
  private static boolean pairsRows(SqlNode condition) {
    return condition instanceof SqlCall call
        && switch (call.getKind()) {
          case EQUALS -> call.getOperandList().stream().noneMatch(SqlLiteral.class::isInstance);
          case AND -> call.getOperandList().stream().anyMatch(Mistakes::pairsRows);
          default -> false;
        };
  }

  private static List<SqlNode> ofBetween(SqlCall call) {
    SqlBetweenOperator between = (SqlBetweenOperator) call.getOperator();
    SqlNode value = call.operand(0);
    SqlNode above = GREATER_THAN_OR_EQUAL.createCall(NOWHERE, value, call.operand(1));
    SqlNode below = LESS_THAN_OR_EQUAL.createCall(NOWHERE, value, call.operand(2));
    return List.of(
            above,
            below,
            AND.createCall(
                NOWHERE, GREATER_THAN.createCall(NOWHERE, value, call.operand(1)), below),
            AND.createCall(NOWHERE, above, LESS_THAN.createCall(NOWHERE, value, call.operand(2))))
        .stream()
        .map(test -> between.isNegated() ? SqlStdOperatorTable.NOT.createCall(NOWHERE, test) : test)
        .toList();
  }

  private static List<SqlNode> withoutAnItem(SqlCall call) {
    List<SqlNode> all = new ArrayList<>();
    if (call.operand(1) instanceof SqlNodeList items && items.size() > 1) {
      for (int place = 0; place < items.size(); place++) {
        List<SqlNode> fewer = new ArrayList<>(items);
        fewer.remove(place);
        all.add(
            call.getOperator()
                .createCall(NOWHERE, call.operand(0), new SqlNodeList(fewer, NOWHERE)));
      }
    }
    return all;
  }

  /** A pattern that is tied to an end of the text, or is no longer. */
  private static List<SqlNode> ofLike(SqlCall call) {
    if (call.operandCount() != 2 || !(call.operand(1) instanceof SqlCharStringLiteral constant)) {
      return List.of();
    }
    String pattern = constant.getValueAs(String.class);
    return List.of(
            pattern.startsWith("%") ? pattern.substring(1) : "%" + pattern,
            pattern.endsWith("%") ? pattern.substring(0, pattern.length() - 1) : pattern + "%")
        .stream()
        .<SqlNode>map(
            other ->
                call.getOperator()
                    .createCall(
                        NOWHERE, call.operand(0), SqlLiteral.createCharString(other, NOWHERE)))
        .toList();
  }

  private static SqlNode numeral(BigDecimal value) {
    SqlNumericLiteral size = SqlLiteral.createExactNumeric(value.abs().toPlainString(), NOWHERE);
    return value.signum() < 0 ? SqlLiteral.createNegative(size, NOWHERE) : size;
  }

  private static SqlNode longer(SqlIntervalLiteral.IntervalValue interval, int units) {
    String length = String.valueOf(Long.parseLong(interval.getIntervalLiteral()) + units);
    return SqlLiteral.createInterval(
        interval.getSign(), length, interval.getIntervalQualifier(), NOWHERE);
  }

  private static SqlNode function(
      @Nullable String name, @Nullable SqlLiteral quantifier, List<SqlNode> operands) {
    SqlOperator operator =
        new SqlUnresolvedFunction(
            new SqlIdentifier(Objects.requireNonNull(name), NOWHERE),
            null,
            null,
            null,
            null,
            SqlFunctionCategory.USER_DEFINED_FUNCTION);
    return new SqlBasicCall(operator, operands, NOWHERE, quantifier);
  }
}
