package dev.tidemark.flink.jdbc;

import java.io.IOException;
import java.io.InputStream;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A prepared statement: its parameters, and the executions that wait to be sent. */
final class Batch {
  private final Session session;
  private final String sql;
  private final Map<Integer, Parameter> parameters = new TreeMap<>();
  private final List<Database.Row> waiting = new ArrayList<>();

  Batch(Session session, String sql) {
    this.session = session;
    this.sql = sql;
  }

  @Nullable Object answer(String method, @Nullable Object[] arguments) throws SQLException {
    switch (method) {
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
    List<Database.Row> rows = take();
    int[] counts = new int[rows.size()];
    Arrays.fill(counts, Statement.EXECUTE_FAILED);
    try {
      if (!rows.isEmpty()) {
        session.execute(sql, rows, counts);
      }
      return counts;
    } catch (SQLException e) {
      throw DriverErrors.ofBatch(session.database.dialect, e, counts);
    }
  }

  private Database.Row row() {
    return new Database.Row(new TreeMap<>(parameters), session.task.lineageOfRow());
  }

  /** A driver empties its batch whether or not it arrives. */
  private List<Database.Row> take() {
    List<Database.Row> rows = List.copyOf(waiting);
    waiting.clear();
    rows.forEach(row -> session.task.heldRows().written());
    return rows;
  }

  private void set(String method, @Nullable Object[] arguments) throws SQLException {
    if (!method.startsWith("set")
        || arguments.length < 2
        || !(arguments[0] instanceof Integer index)) {
      throw Proxies.notSimulated(PreparedStatement.class, method);
    }
    boolean hasCalendar = arguments.length > 2 && arguments[2] instanceof Calendar;
    if (hasCalendar) {
      throw Proxies.notSimulated(PreparedStatement.class, method + " with a Calendar");
    }
    Dialect dialect = session.database.dialect;
    if (method.equals("setNull")
        && arguments.length > 2
        && arguments[2] instanceof String type
        && dialect == Dialect.POSTGRESQL) {
      parameters.put(index, new Parameter(null, session.database.engine.typeNamed(type)));
      return;
    }
    Object value = method.equals("setNull") ? null : arguments[1];
    if (method.equals("setBinaryStream") && value instanceof InputStream stream) {
      value = read(stream, arguments.length > 2 ? arguments[2] : null);
    }
    Object target = method.equals("setObject") && arguments.length > 2 ? arguments[2] : null;
    Parameter parameter =
        value == null
            ? Parameter.ofNull(dialect, typeOfNull(method, arguments))
            : Parameter.of(dialect, value, target);
    boolean untyped = session.sendsTextUntyped && Parameter.TEXT.equals(parameter.type());
    parameters.put(index, untyped ? new Parameter(parameter.value(), null) : parameter);
  }

  private static byte[] read(InputStream stream, @Nullable Object length) throws SQLException {
    try {
      return length instanceof Number most
          ? stream.readNBytes(most.intValue())
          : stream.readAllBytes();
    } catch (IOException e) {
      throw new SQLException("Provided InputStream failed.", e);
    }
  }

  /** As one of {@link Types}. */
  private static int typeOfNull(String method, @Nullable Object[] arguments) {
    return switch (method) {
      case "setNull" -> arguments[1] instanceof Integer type ? type : Types.OTHER;
      case "setObject" ->
          arguments.length > 2 && arguments[2] instanceof Integer type ? type : Types.OTHER;
      case "setString" -> Types.VARCHAR;
      case "setBigDecimal" -> Types.DECIMAL;
      case "setBytes", "setBinaryStream" -> Types.VARBINARY;
      case "setDate" -> Types.DATE;
      default -> Types.OTHER;
    };
  }
}
