package dev.tidemark.flink.jdbc.mysql;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that only reads, be it prepared or given its SQL with each call. */
final class Query {
  /** A connection's way to the server. */
  interface Line {
    ResultSet ask(String sql, List<Term> parameters) throws SQLException;
  }

  private final Line line;
  private final @Nullable String prepared;
  private final @Nullable BoundParameters parameters;
  private @Nullable ResultSet latest;
  private boolean closed;

  private Query(Line line, @Nullable String prepared, @Nullable BoundParameters parameters) {
    this.line = line;
    this.prepared = prepared;
    this.parameters = parameters;
  }

  static boolean isOne(String sql) {
    return sql.stripLeading().regionMatches(true, 0, "select", 0, "select".length());
  }

  static PreparedStatement prepared(String sql, Literals literals, Line line) {
    return Proxies.of(
        PreparedStatement.class, new Query(line, sql, new BoundParameters(sql, literals))::answer);
  }

  static Statement plain(Line line) {
    return Proxies.of(Statement.class, new Query(line, null, null)::answer);
  }

  private @Nullable Object answer(String method, @Nullable Object[] arguments) throws SQLException {
    if (method.equals("isClosed")) {
      return closed;
    }
    if (closed && !method.equals("close")) {
      throw new SQLException("No operations allowed after statement closed.", "S1009");
    }
    switch (method) {
      case "executeQuery" -> {
        return run(arguments);
      }
      case "execute" -> {
        run(arguments);
        return true;
      }
      case "getResultSet" -> {
        return latest;
      }
      case "close" -> {
        closed = true;
        closeLatest();
      }
      case "setQueryTimeout", "setFetchSize" -> {}
      default -> {
        if (parameters == null) {
          throw Proxies.notSimulated(Statement.class, method);
        } else if (method.equals("clearParameters")) {
          parameters.clear();
        } else {
          parameters.set(method, arguments);
        }
      }
    }
    return null;
  }

  private ResultSet run(@Nullable Object[] arguments) throws SQLException {
    closeLatest();
    String sql = arguments.length > 0 ? String.valueOf(arguments[0]) : String.valueOf(prepared);
    Errors.require(isOne(sql), "a statement that is neither prepared nor a SELECT: " + sql);
    latest = line.ask(sql, parameters == null ? List.of() : parameters.all());
    return latest;
  }

  private void closeLatest() throws SQLException {
    if (latest != null) {
      latest.close();
    }
  }
}
