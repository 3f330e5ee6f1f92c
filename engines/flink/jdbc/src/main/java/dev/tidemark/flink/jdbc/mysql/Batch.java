package dev.tidemark.flink.jdbc.mysql;

import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A prepared statement: its parameters, and the executions that wait to be sent. */
final class Batch {
  private final Session session;
  private final String sql;
  private final BoundParameters parameters;
  private final List<Mysql.Row> waiting = new ArrayList<>();
  private boolean closed;

  Batch(Session session, String sql) {
    this.session = session;
    this.sql = sql;
    parameters = new BoundParameters(sql, session.literals);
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
      case "clearParameters" -> parameters.clear();
      case "setQueryTimeout" -> {}
      default -> parameters.set(method, arguments);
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
    return new Mysql.Row(parameters.all(), session.literals.onServer, session.task.lineageOfRow());
  }

  /** A driver empties its batch whether or not it arrives. */
  private List<Mysql.Row> take() {
    List<Mysql.Row> rows = List.copyOf(waiting);
    waiting.clear();
    rows.forEach(row -> session.task.heldRows().written());
    return rows;
  }
}
