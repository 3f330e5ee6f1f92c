package dev.tidemark.query.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUnresolvedFunction;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.util.SqlShuttle;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/** Rewrites Flink's ways to spell a window into the table functions that Calcite can read. */
final class WindowSyntax extends SqlShuttle {
  private static final Set<String> FUNCTIONS = Set.of("TUMBLE", "HOP", "CUMULATE", "SESSION");
  private static final Pattern BOUND =
      Pattern.compile("(?:TUMBLE|HOP|SESSION)_(START|END|ROWTIME)");
  private static final String LAST = "window_time";

  /** A query that never names that column does not get it from {@code SELECT *}. */
  private final boolean namesWindowTime;

  WindowSyntax(String sql) {
    namesWindowTime = sql.contains(LAST);
  }

  @Override
  public SqlNode visit(SqlCall original) {
    SqlCall call = (SqlCall) Objects.requireNonNull(super.visit(original));
    SqlParserPos place = call.getParserPosition();
    Matcher bound = BOUND.matcher(nameOf(call));
    if (bound.matches()) {
      return bound.group(1).equals("ROWTIME")
          ? lastMillisecond(place)
          : new SqlIdentifier("window_" + bound.group(1).toLowerCase(Locale.ROOT), place);
    } else if (call instanceof SqlSelect select) {
      return withoutGroupWindow(select);
    } else if (nameOf(call).equals("SESSION")) {
      return withoutPartitionBy(call);
    } else if (namesWindowTime
        && call.getKind() == SqlKind.COLLECTION_TABLE
        && isWindow(call.operand(0))) {
      SqlSelect wider = (SqlSelect) Dialect.parse("SELECT * FROM windows");
      wider.setFrom(call);
      wider.getSelectList().add(SqlValidatorUtil.addAlias(lastMillisecond(place), LAST));
      return wider;
    }
    return call;
  }

  /** {@code GROUP BY k, TUMBLE(ts, ...)} groups by the bounds of a table function's windows. */
  private static SqlSelect withoutGroupWindow(SqlSelect select) {
    List<SqlNode> keys =
        new ArrayList<>(Objects.requireNonNullElse(select.getGroup(), SqlNodeList.EMPTY));
    SqlCall window =
        (SqlCall) keys.stream().filter(WindowSyntax::isWindow).findFirst().orElse(null);
    SqlNode from = select.getFrom();
    if (window == null || from == null) {
      return select;
    } else if (from instanceof SqlJoin) {
      throw new IllegalArgumentException(
          "GROUP BY " + nameOf(window) + " needs one table, so put the join in a subquery");
    }
    SqlParserPos place = window.getParserPosition();
    SqlSelect rows = (SqlSelect) Dialect.parse("SELECT * FROM events");
    rows.setFrom(from);
    rows.setWhere(select.getWhere());
    List<SqlNode> operands =
        new ArrayList<>(List.of(rows, descriptor(window.getOperandList().subList(0, 1))));
    if (nameOf(window).equals("SESSION") && keys.size() > 1) {
      operands.add(descriptor(keys.stream().filter(key -> !isWindow(key)).toList()));
    }
    operands.addAll(window.getOperandList().subList(1, window.operandCount()));
    String alias = Objects.requireNonNullElse(SqlValidatorUtil.alias(from), "windows");
    keys.remove(window);
    Stream.of("window_start", "window_end")
        .forEach(bound -> keys.add(new SqlIdentifier(List.of(alias, bound), place)));
    select.setFrom(
        SqlValidatorUtil.addAlias(
            SqlStdOperatorTable.COLLECTION_TABLE.createCall(
                place, function(nameOf(window), place, operands)),
            alias));
    select.setWhere(null);
    select.setGroupBy(new SqlNodeList(keys, place));
    return select;
  }

  /** Calcite has the key in a second {@code DESCRIPTOR}. */
  private static SqlCall withoutPartitionBy(SqlCall session) {
    List<SqlNode> operands = new ArrayList<>();
    for (SqlNode operand : session.getOperandList()) {
      operands.add(
          operand.getKind() == SqlKind.ARGUMENT_ASSIGNMENT
              ? ((SqlCall) operand).operand(0)
              : operand);
    }
    if (operands.size() != 3 || operands.get(0).getKind() != SqlKind.SET_SEMANTICS_TABLE) {
      return session;
    }
    SqlCall table = (SqlCall) operands.get(0);
    operands.set(0, table.operand(0));
    operands.add(2, descriptor(table.<SqlNodeList>operand(1)));
    return function("SESSION", session.getParserPosition(), operands);
  }

  private static SqlCall function(String name, SqlParserPos place, List<SqlNode> operands) {
    return new SqlUnresolvedFunction(
            new SqlIdentifier(name, place),
            null,
            null,
            null,
            null,
            SqlFunctionCategory.USER_DEFINED_TABLE_FUNCTION)
        .createCall(place, operands);
  }

  private static SqlCall descriptor(List<SqlNode> columns) {
    List<SqlNode> names = new ArrayList<>();
    for (SqlNode column : columns) {
      if (!(column instanceof SqlIdentifier name)) {
        throw new IllegalArgumentException(
            "a window needs a column for " + column + ", so compute that in a subquery");
      }
      names.add(name.getComponent(name.names.size() - 1));
    }
    return SqlStdOperatorTable.DESCRIPTOR.createCall(SqlParserPos.sum(columns), names);
  }

  private static SqlNode lastMillisecond(SqlParserPos place) {
    return ((SqlSelect) Dialect.parse("SELECT window_end - INTERVAL '0.001' SECOND"))
        .getSelectList()
        .get(0)
        .clone(place);
  }

  private static boolean isWindow(SqlNode node) {
    return node instanceof SqlCall call
        && FUNCTIONS.contains(nameOf(call))
        && call.operandCount() > 1;
  }

  private static String nameOf(SqlCall call) {
    return call.getOperator().getName().toUpperCase(Locale.ROOT).replace("$", "");
  }
}
