package dev.tidemark.flink.jdbc;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;

/**
 * A statement of H2's that takes some of a job's parameters. The many rows of one upsert differ
 * only in which, so they share it.
 *
 * @param numbers the job's number for each of its parameters
 */
record Prepared(PreparedStatement statement, List<Integer> numbers) {
  /** Gives H2's statement for a text. */
  interface Statements {
    PreparedStatement of(String sql) throws SQLException;
  }

  /**
   * @param sql with numbered parameters
   */
  static Prepared of(String sql, Statements statements) throws SQLException {
    Map<Integer, Integer> places = new LinkedHashMap<>();
    String renumbered =
        TypedStatement.TOKEN
            .matcher(sql)
            .replaceAll(
                token ->
                    token.group(1) == null
                        ? Matcher.quoteReplacement(token.group())
                        : "?"
                            + places.computeIfAbsent(
                                Integer.valueOf(token.group(1)), first -> places.size() + 1));
    return new Prepared(statements.of(renumbered), List.copyOf(places.keySet()));
  }

  void run(TypedStatement typed, Map<Integer, Parameter> parameters) throws SQLException {
    statement.clearParameters();
    for (int place = 0; place < numbers.size(); place++) {
      Parameter parameter = parameters.get(numbers.get(place));
      if (parameter != null) {
        statement.setObject(place + 1, typed.valueOf(numbers.get(place), parameter));
      }
    }
    statement.executeUpdate();
  }
}
