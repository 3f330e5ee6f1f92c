package dev.tidemark.spec.sql;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.List;
import java.util.Map;

/**
 * What a script's DDL adds to the meaning of a query. It is the query's last line, as a comment, so
 * a stored query needs no script.
 *
 * @param zone the agreed {@code table.local-time-zone}
 * @param inputs each one's columns, in their table's order
 * @param sink the columns of the query's own table
 * @param nullTexts for some of those, the text that the sink writes just as it writes a null
 */
public record Declared(
    String zone,
    Map<String, List<Column>> inputs,
    List<Column> sink,
    Map<String, String> nullTexts) {
  /** Of a query that no script stands behind. */
  public static final Declared NOTHING = new Declared("UTC", Map.of(), List.of(), Map.of());

  private static final String MARK = "\n-- As its tables are declared: ";
  private static final JsonMapper JSON = new JsonMapper();

  /**
   * @param type its name in SQL
   * @param precision of a decimal or a timestamp, and otherwise 0
   */
  public record Column(String name, String type, int precision, int scale) {
    static Column of(String name, ColumnType type) {
      int digits = type.name().equals("DECIMAL") ? type.size(10) : 0;
      return new Column(
          name, type.name(), type.isTimestamp() ? type.size(6) : digits, type.scale());
    }
  }

  /**
   * @throws IllegalArgumentException if the query has such a line, and that is damaged
   */
  public static Declared in(String query) {
    int at = query.lastIndexOf(MARK);
    try {
      return at < 0 ? NOTHING : JSON.readValue(query.substring(at + MARK.length()), Declared.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("its last comment declares no tables", e);
    }
  }

  String after(String query) {
    return query + MARK + JSON.valueToTree(this);
  }

  /** Empty if the sink has no such column. */
  public String typeInSink(String column) {
    return sink.stream()
        .filter(each -> each.name.equals(column))
        .map(Column::type)
        .findFirst()
        .orElse("");
  }
}
