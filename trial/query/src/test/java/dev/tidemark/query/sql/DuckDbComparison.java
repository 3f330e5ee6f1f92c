package dev.tidemark.query.sql;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Counts the samples of the accepted forms that DuckDB answers as a query does. Types are ignored.
 */
final class DuckDbComparison {
  private DuckDbComparison() {}

  /** It needs duckdb_jdbc on the class path. */
  public static void main(String[] none) throws SQLException {
    Random random = new Random(1);
    Multiset<String> counts = TreeMultiset.create();
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:");
        Statement settings = duck.createStatement()) {
      settings.execute(
          "SET threads = 1; SET autoinstall_known_extensions = false; SET integer_division = true; SET default_null_order = 'nulls_first_on_asc_last_on_desc'");
      for (Form form : Form.all()) {
        if (random.nextInt(4) == 0) {
          Instance sample =
              Instance.any(Instance.of(form, Instance.any(form.samples(), random), random), random);
          String outcome = outcomeOf(new Batch(List.of(sample), random).question(false), duck);
          counts.add(outcome);
          System.out.println(outcome + ": " + sample);
        }
      }
    }
    System.out.println(counts);
  }

  private static String outcomeOf(Engine.Question question, Connection duck) throws SQLException {
    Engine.Answer right = new CalciteEngine().answer(List.of(question)).get(0);
    for (var table : question.tables().entrySet()) {
      load(table.getKey(), table.getValue(), right.failedRows().keySet(), duck);
    }
    List<String> rows = new ArrayList<>();
    try (Statement query = duck.createStatement();
        ResultSet result = query.executeQuery(question.sql())) {
      while (result.next()) {
        List<@Nullable Object> row = new ArrayList<>();
        while (row.size() < right.types().size()) {
          row.add(result.getObject(row.size() + 1));
        }
        rows.add(text(row));
      }
    } catch (SQLException | RuntimeException e) {
      return "refused";
    }
    return HashMultiset.create(rows)
            .equals(HashMultiset.create(Lists.transform(right.rows(), DuckDbComparison::text)))
        ? "equal"
        : "other values";
  }

  private static void load(String name, Engine.Table table, Set<Integer> without, Connection duck)
      throws SQLException {
    try (Statement create = duck.createStatement()) {
      create.execute(
          "CREATE OR REPLACE TABLE %s (%s)"
              .formatted(
                  name,
                  table.types().entrySet().stream()
                      .map(
                          column ->
                              column.getKey()
                                  + " "
                                  + column.getValue().replaceAll("TIME\\(\\d\\)", "TIME"))
                      .collect(Collectors.joining(", "))));
    }
    try (PreparedStatement insert =
        duck.prepareStatement(
            "INSERT INTO %s VALUES (?%s)"
                .formatted(name, ", ?".repeat(table.types().size() - 1)))) {
      for (int row = 0; row < table.rows().size(); row++) {
        for (int column = 0; column < table.types().size(); column++) {
          Object value = table.rows().get(row).get(column);
          insert.setString(
              column + 1,
              value instanceof LocalDateTime time
                  ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)
                  : value instanceof BigDecimal exact
                      ? exact.toPlainString()
                      : Objects.toString(value, null));
        }
        if (!without.contains(row)) {
          insert.execute();
        }
      }
    }
  }

  private static String text(List<@Nullable Object> row) {
    return row.stream()
        .map(
            value ->
                value instanceof Timestamp time
                    ? time.toLocalDateTime()
                    : value instanceof Number number && Double.isFinite(number.doubleValue())
                        ? new BigDecimal(number.toString()).stripTrailingZeros()
                        : value)
        .toList()
        .toString();
  }
}
