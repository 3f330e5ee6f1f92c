package dev.tidemark.flink.jdbc.mysql;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values that a prepared statement has been given for its question marks. */
final class BoundParameters {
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

  private final @Nullable Term[] parameters;
  private final Literals literals;

  BoundParameters(String sql, Literals literals) {
    parameters = new Term[Parser.parametersIn(sql)];
    this.literals = literals;
  }

  List<Term> all() throws SQLException {
    List<Term> row = new ArrayList<>();
    for (Term parameter : parameters) {
      if (parameter == null) {
        throw new SQLException("No value specified for parameter " + (row.size() + 1), "07001");
      }
      row.add(parameter);
    }
    return row;
  }

  void clear() {
    Arrays.fill(parameters, null);
  }

  void set(String method, @Nullable Object[] arguments) throws SQLException {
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
        literals.of(
            method.equals("setNull") ? null : arguments[1],
            arguments.length > 2 ? arguments[2] : null);
  }
}
