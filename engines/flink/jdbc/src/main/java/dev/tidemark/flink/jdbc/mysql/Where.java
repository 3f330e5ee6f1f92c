package dev.tidemark.flink.jdbc.mysql;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.JdbcParameter;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.expression.StringValue;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.relational.EqualsTo;
import org.jspecify.annotations.Nullable;

/** Finds the rows of an update or a delete: by a unique key if it gives one, or else among all. */
final class Where {
  private final Term condition;

  /** The values that it requires of some columns, by their places. */
  private final Map<Integer, Term> required = new HashMap<>();

  /** MySQL computes those that are constant even if there is no row. */
  private final List<Term> calculations = new ArrayList<>();

  Where(@Nullable Expression given, Scope scope) throws SQLException {
    condition =
        given == null
            ? Term.number("1")
            : scope.telling(calculations::add).term(given).asCondition();
    collect(given, scope);
  }

  private void collect(@Nullable Expression part, Scope scope) throws SQLException {
    if (part instanceof AndExpression both) {
      collect(both.getLeftExpression(), scope);
      collect(both.getRightExpression(), scope);
    } else if (part instanceof EqualsTo equal
        && equal.getLeftExpression() instanceof net.sf.jsqlparser.schema.Column column) {
      Expression value = equal.getRightExpression();
      if (value instanceof JdbcParameter
          || value instanceof LongValue
          || value instanceof StringValue) {
        Term term = scope.value(value);
        Type type = scope.term(column).type();
        if (term.type().kind() != Type.Kind.DOUBLE) {
          required.put(scope.placeOf(column), term.as(type));
        }
      }
    }
  }

  /** Which rows MySQL tries it on depends on its plan, and so would an error. */
  boolean holds(@Nullable Object[] row, Term.Frame frame) {
    return holds(condition, row, frame);
  }

  private static boolean holds(Term condition, @Nullable Object[] row, Term.Frame frame) {
    frame.row = row;
    try {
      return condition.isTrue(frame);
    } catch (SQLException e) {
      throw Errors.refusal("an error in a WHERE: " + e.getMessage());
    }
  }

  List<@Nullable Object[]> rows(Execution execution) throws SQLException {
    List<@Nullable Object[]> found = new ArrayList<>();
    for (@Nullable Object[] row : candidates(execution)) {
      if (holds(row, execution.frame)) {
        execution.lockRow(row);
        found.add(row);
      }
    }
    return found;
  }

  private List<@Nullable Object[]> candidates(Execution execution) throws SQLException {
    StoredTable stored = execution.stored;
    @Nullable Object[] sought = new Object[stored.definition.columns.size()];
    calculations.forEach(calculation -> holds(calculation, sought, execution.frame));
    for (Map.Entry<Integer, Term> each : required.entrySet()) {
      sought[each.getKey()] = each.getValue().in(execution.frame);
    }
    List<StoredTable.Entry> entries = stored.entriesOf(sought);
    if (entries.isEmpty()) {
      execution.awaitChanges(this);
      return stored.rows();
    }
    @Nullable Object[] row = execution.meet(entries.get(0));
    if (row == null) {
      execution.lockGap(entries.get(0));
      return List.of();
    }
    return List.<@Nullable Object[]>of(row);
  }
}
