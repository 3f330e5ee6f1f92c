package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.tables.Change;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.Statement;
import net.sf.jsqlparser.statement.delete.Delete;
import net.sf.jsqlparser.statement.insert.Insert;
import net.sf.jsqlparser.statement.update.Update;
import net.sf.jsqlparser.statement.update.UpdateSet;
import org.jspecify.annotations.Nullable;

/**
 * A statement that has been checked, for parameters of known types. It is put together again from
 * the parts that are known here, so that any other clause shows as a difference.
 */
interface Write {
  /** Returns the count that the driver reports. */
  int run(Execution execution) throws SQLException;

  static Table tableOf(Statement statement) {
    Table table =
        statement instanceof Insert insert
            ? insert.getTable()
            : statement instanceof Update update
                ? update.getTable()
                : statement instanceof Delete delete ? delete.getTable() : null;
    if (table == null || !table.toString().equals(table.getFullyQualifiedName())) {
      throw Errors.refusal("anything but an INSERT, UPDATE or DELETE of one table: " + statement);
    }
    return table;
  }

  static Write of(Statement statement, Scope scope) throws SQLException {
    if (statement instanceof Insert insert) {
      return new Inserts(insert, scope);
    }
    return statement instanceof Update update
        ? update(update, scope)
        : delete((Delete) statement, scope);
  }

  static void requireOnly(Statement known, Statement given) {
    Errors.require(
        known.toString().equals(given.toString()), "more than %s, in %s".formatted(known, given));
  }

  static Map<Integer, Term> assignments(List<UpdateSet> sets, Scope scope) throws SQLException {
    Map<Integer, Term> assignments = new LinkedHashMap<>();
    for (UpdateSet set : sets) {
      Errors.require(set.getColumns().size() == 1 && !set.toString().startsWith("("), set);
      int place = scope.placeOf(set.getColumn(0));
      Errors.require(
          set.getValues().size() == 1 && !assignments.containsKey(place), set + " there");
      assignments.put(place, scope.value(set.getValue(0)));
    }
    return assignments;
  }

  private static Write update(Update update, Scope scope) throws SQLException {
    Update known = new Update().withTable(update.getTable()).withWhere(update.getWhere());
    known.setUpdateSets(update.getUpdateSets());
    requireOnly(known, update);
    Where where = new Where(update.getWhere(), scope);
    Map<Integer, Term> assignments = assignments(update.getUpdateSets(), scope);
    return execution -> {
      List<@Nullable Object[]> rows = where.rows(execution);
      Errors.require(
          rows.size() < 2
              || execution.stored.definition.keys.stream()
                  .flatMap(key -> key.columns().stream())
                  .noneMatch(assignments::containsKey),
          "an update of the keys of several rows, which depends on their order");
      for (@Nullable Object[] row : rows) {
        try {
          execution.update(execution.nextRow(), row, assignments);
        } catch (SQLException e) {
          Errors.require(
              rows.size() == 1 || e.getErrorCode() == Errors.LOCK_WAIT,
              "an error in an update of several rows: " + e.getMessage());
          throw e;
        }
      }
      return rows.size();
    };
  }

  private static Write delete(Delete delete, Scope scope) throws SQLException {
    requireOnly(new Delete().withTable(delete.getTable()).withWhere(delete.getWhere()), delete);
    Where where = new Where(delete.getWhere(), scope);
    return execution -> {
      List<@Nullable Object[]> rows = where.rows(execution);
      for (@Nullable Object[] row : rows) {
        execution.change(execution.nextRow(), new Change(execution.stored.table, row, row, true));
      }
      return rows.size();
    };
  }
}
