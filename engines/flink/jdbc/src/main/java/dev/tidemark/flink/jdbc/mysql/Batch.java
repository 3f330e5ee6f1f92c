package dev.tidemark.flink.jdbc.mysql;

import java.sql.BatchUpdateException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A prepared statement: its parameters, and the executions that wait to be sent. */
final class Batch {
  private static final Set<String> SETTERS =
      Set.of(
          "setBoolean",
          "setByte",
          "setShort",
          "setInt",
          "setLong",
          "setFloat",
          "setDouble",
          "setBigDecimal",
          "setString",
          "setBytes",
          "setDate",
          "setTime",
          "setTimestamp");

  private final Session session;
  private final String sql;
  private final @Nullable Term[] parameters;
  private final List<Mysql.Row> waiting = new ArrayList<>();
  private boolean closed;

  Batch(Session session, String sql) {
    this.session = session;
    this.sql = sql;
    parameters = new Term[Parser.parametersIn(sql)];
  }

  @Nullable Object answer(String method, @Nullable Object[] arguments) throws SQLException {
    if (method.equals("isClosed")) {
      return closed;
    }
    if (closed && !method.equals("close")) {
      throw new SQLException("No operations allowed after statement closed.", "S1009");
    }
    closed = method.equals("close");
    switch (method + (method.startsWith("set") || arguments.length == 0 ? "" : "(sql)")) {
      case "executeBatch" -> {
        return executeBatch();
      }
      case "executeUpdate" -> {
        return executeOnce();
      }
      case "execute" -> {
        executeOnce();
        return false;
      }
      case "addBatch" -> {
        waiting.add(row());
        session.task.heldRows().made();
      }
      case "clearBatch", "close" -> take();
      case "clearParameters" -> Arrays.fill(parameters, null);
      case "setQueryTimeout" -> {}
      default -> set(method, arguments);
    }
    return null;
  }

  private int executeOnce() throws SQLException {
    int[] count = new int[1];
    session.execute(sql, List.of(row()), count);
    return count[0];
  }

  private int[] executeBatch() throws SQLException {
    List<Mysql.Row> rows = take();
    int[] counts = new int[rows.size()];
    Arrays.fill(counts, Statement.EXECUTE_FAILED);
    session.requireOpen();
    try {
      if (!rows.isEmpty()) {
        session.execute(sql, rows, counts);
      }
      return counts;
    } catch (SQLException e) {
      throw new BatchUpdateException(e.getMessage(), e.getSQLState(), e.getErrorCode(), counts, e);
    }
  }

  private Mysql.Row row() throws SQLException {
    List<Term> row = new ArrayList<>();
    for (Term parameter : parameters) {
      if (parameter == null) {
        throw new SQLException("No value specified for parameter " + (row.size() + 1), "07001");
      }
      row.add(parameter);
    }
    return new Mysql.Row(row, session.literals.onServer, session.task.lineageOfRow());
  }

  /** A driver empties its batch whether or not it arrives. */
  private List<Mysql.Row> take() {
    List<Mysql.Row> rows = List.copyOf(waiting);
    waiting.clear();
    rows.forEach(row -> session.task.heldRows().written());
    return rows;
  }

  private void set(String method, @Nullable Object[] arguments) throws SQLException {
    boolean known =
        method.equals("setNull")
            || (method.equals("setObject") && arguments.length <= 3)
            || (SETTERS.contains(method) && arguments.length == 2);
    if (!known || !(arguments[0] instanceof Integer index)) {
      throw Proxies.notSimulated(
          PreparedStatement.class, method + " with " + arguments.length + " arguments");
    }
    if (index < 1 || index > parameters.length) {
      throw new SQLException("Parameter index out of range (" + index + ").", "S1009");
    }
    parameters[index - 1] =
        session.literals.of(
            method.equals("setNull") ? null : arguments[1],
            arguments.length > 2 ? arguments[2] : null);
  }
}
