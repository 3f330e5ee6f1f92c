package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.flink.bind.JsonRows;
import dev.tidemark.flink.jdbc.tables.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonParser;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonToken;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonNode;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.jspecify.annotations.Nullable;

/**
 * A table whose triggers report its rows, as JSON.
 *
 * @param types PostgreSQL's name for the type of each column, or of its elements
 */
record WatchedTable(Table table, List<String> types) {
  private static final ObjectMapper JSON = new ObjectMapper();

  private static final int MOST_SECOND_PLACES = 6;

  /**
   * @param shape as {@code tidemark.watch} gives it
   */
  static WatchedTable of(String output, Set<String> fields, String shape) {
    JsonNode table;
    try {
      table = JSON.readTree(shape);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<Table.Column> columns = new ArrayList<>();
    List<String> types = new ArrayList<>();
    for (JsonNode column : table.get("columns")) {
      int size = column.get("size").asInt();
      columns.add(
          new Table.Column(column.get("name").asText(), size < 0 ? MOST_SECOND_PLACES : size));
      types.add(column.get("type").asText());
    }
    List<String> names = columns.stream().map(Table.Column::name).toList();
    List<Table.Key> keys = new ArrayList<>();
    for (JsonNode key : table.get("keys")) {
      List<Integer> places = new ArrayList<>();
      key.get("columns").forEach(name -> places.add(names.indexOf(name.asText())));
      keys.add(new Table.Key(places, key.get("equalNulls").asBoolean()));
    }
    String name = table.get("name").asText();
    return new WatchedTable(new Table(output, fields, name, columns, keys), types);
  }

  @Nullable Object[] row(String text) {
    @Nullable Object[] row = new Object[types.size()];
    try (JsonParser json = JSON.createParser(text)) {
      json.nextToken();
      List<Table.Column> columns = table.columns;
      for (int i = 0; json.nextToken() == JsonToken.FIELD_NAME; i = (i + 1) % row.length) {
        // A partition may have the columns in another order.
        while (!columns.get(i).name().equals(json.currentName())) {
          i = (i + 1) % row.length;
        }
        json.nextToken();
        row[i] = value(json, text, types.get(i));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return row;
  }

  private static @Nullable Object value(JsonParser json, String text, String type)
      throws IOException {
    JsonToken token = json.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return null;
    }
    if (token == JsonToken.START_OBJECT || type.equals("json") || type.equals("jsonb")) {
      int start = (int) json.currentTokenLocation().getCharOffset();
      json.skipChildren().finishToken();
      int end =
          token.isNumeric() || token.isBoolean()
              ? start + json.getTextLength()
              : (int) json.currentLocation().getCharOffset();
      return new JsonRows.Document(text.substring(start, end));
    }
    if (token == JsonToken.VALUE_NUMBER_INT && type.startsWith("int")) {
      return json.getLongValue();
    }
    if (token == JsonToken.START_ARRAY) {
      List<@Nullable Object> items = new ArrayList<>();
      while (json.nextToken() != JsonToken.END_ARRAY) {
        items.add(value(json, text, type));
      }
      return items.toArray();
    }
    return scalar(json.getText(), type);
  }

  private static Object scalar(String text, String type) {
    try {
      return switch (type) {
        case "numeric" -> new BigDecimal(text);
        case "float4" -> Float.valueOf(text);
        case "float8" -> Double.valueOf(text);
        case "bool" -> Boolean.valueOf(text);
        case "bytea" -> HexFormat.of().parseHex(text, "\\x".length(), text.length());
        case "timestamp" -> LocalDateTime.parse(text);
        case "timestamptz" -> OffsetDateTime.parse(text).withOffsetSameInstant(ZoneOffset.UTC);
        case "time" -> LocalTime.parse(text);
        default -> text;
      };
    } catch (NumberFormatException | DateTimeParseException likeInfinity) {
      return text;
    }
  }
}
