package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.bind.JsonRows;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import javax.transaction.xa.XAException;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.DeserializationFeature;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;

/** What a job can see of a database, in a form that can be compared. */
final class Replies {
  interface Call {
    Object make() throws SQLException, XAException;
  }

  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private Replies() {}

  /** An exception goes by JDBC's own class, since the driver's are not there in a trial. */
  static String to(Call call) {
    try {
      return String.valueOf(call.make());
    } catch (XAException e) {
      return "XA " + e.errorCode;
    } catch (SQLException e) {
      Class<?> type = e.getClass();
      while (!type.getName().startsWith("java.sql.")) {
        type = type.getSuperclass();
      }
      String counts =
          e instanceof BatchUpdateException batch ? Arrays.toString(batch.getUpdateCounts()) : "";
      return type.getSimpleName() + " " + e.getSQLState() + " " + e.getErrorCode() + counts;
    }
  }

  static String to(RandomSql.Step step, Connection connection) {
    return to(
        () -> {
          try (PreparedStatement statement = connection.prepareStatement(step.sql())) {
            for (List<Object> row : step.rows()) {
              for (int i = 0; i < row.size(); i++) {
                bind(statement, i + 1, row.get(i), (step.sql().length() + i) % 3);
              }
              if (step.rows().size() == 1) {
                return statement.executeUpdate();
              }
              statement.addBatch();
            }
            return Arrays.toString(statement.executeBatch());
          }
        });
  }

  /** Each way in which a job may bind a value. */
  private static void bind(PreparedStatement statement, int place, Object value, int way)
      throws SQLException {
    List<Integer> targets =
        value == null ? List.of() : Literals.typesOf(value).stream().sorted().toList();
    if (way == 1 && !targets.isEmpty()) {
      statement.setObject(place, value, targets.get(place % targets.size()));
    } else if (way == 0) {
      statement.setObject(place, value);
    } else if (value == null) {
      statement.setNull(place, Types.BIGINT);
    } else {
      switch (value.getClass().getSimpleName()) {
        case "Boolean" -> statement.setBoolean(place, (Boolean) value);
        case "Byte" -> statement.setByte(place, (Byte) value);
        case "Short" -> statement.setShort(place, (Short) value);
        case "Integer" -> statement.setInt(place, (Integer) value);
        case "Long" -> statement.setLong(place, (Long) value);
        case "Float" -> statement.setFloat(place, (Float) value);
        case "Double" -> statement.setDouble(place, (Double) value);
        case "BigDecimal" -> statement.setBigDecimal(place, (BigDecimal) value);
        case "String" -> statement.setString(place, (String) value);
        case "byte[]" -> statement.setBytes(place, (byte[]) value);
        case "Date" -> statement.setDate(place, (Date) value);
        case "Time" -> statement.setTime(place, (Time) value);
        case "Timestamp" -> statement.setTimestamp(place, (Timestamp) value);
        default -> statement.setObject(place, value);
      }
    }
  }

  static List<JsonNode> json(StoredTable like, List<Object[]> rows) throws IOException {
    List<JsonNode> documents = new ArrayList<>();
    for (Object[] row : rows) {
      documents.add(JSON.readTree(like.table.json(row)));
    }
    return documents;
  }

  /** A real table's rows, as the simulated one would hold them. */
  static List<Object[]> rows(StoredTable like, Connection real) throws SQLException {
    List<Column> columns = like.definition.columns;
    // A float is sent with six digits.
    String list =
        columns.stream()
            .map(each -> "`" + each.name + (each.declared.equals("float") ? "` + 0e0" : "`"))
            .collect(Collectors.joining(", "));
    List<Object[]> rows = new ArrayList<>();
    try (Statement query = real.createStatement();
        ResultSet found = query.executeQuery("SELECT " + list + " FROM t")) {
      while (found.next()) {
        Object[] row = new Object[columns.size()];
        for (int i = 0; i < row.length; i++) {
          row[i] = found.getString(i + 1) == null ? null : value(found, i + 1, columns.get(i));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static Object value(ResultSet row, int place, Column column) throws SQLException {
    String text = row.getString(place);
    return switch (column.declared) {
      case "boolean" -> text.matches("[01]") ? (Object) text.equals("1") : new BigDecimal(text);
      case "float" -> (float) row.getDouble(place);
      case "double" -> row.getDouble(place);
      case "date" -> row.getObject(place, LocalDate.class);
      case "time" -> row.getObject(place, LocalTime.class);
      case "datetime", "timestamp" -> row.getObject(place, LocalDateTime.class);
      case "json" -> new JsonRows.Document(text);
      default ->
          column.type().kind().isNumber()
              ? new BigDecimal(text)
              : column.type().kind() == Type.Kind.BYTES ? row.getBytes(place) : text;
    };
  }
}
