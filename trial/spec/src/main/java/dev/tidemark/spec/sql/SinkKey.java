package dev.tidemark.spec.sql;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The key that a Kafka table gives the record of each row.
 *
 * @param columns none if its records have no key, or one in a format that is no text
 * @param raw whether it is one column's text, and not a JSON object
 */
public record SinkKey(List<String> columns, String prefix, boolean raw) {
  static SinkKey of(Table sink) {
    String format = sink.options.getOrDefault("key.format", "");
    String fields = sink.options.get("key.fields");
    List<String> columns =
        !Connector.isKafka(sink.connector()) || !format.matches("json|raw")
            ? List.of()
            : fields == null ? sink.primaryKey : List.of(fields.split(";"));
    return new SinkKey(
        columns, sink.options.getOrDefault("key.fields-prefix", ""), format.equals("raw"));
  }

  /**
   * @param row by column, as the record's value would spell each
   */
  public @Nullable String textFor(Map<String, Object> row) {
    if (columns.isEmpty() || raw) {
      return !columns.isEmpty() && row.get(columns.get(0)) instanceof String text ? text : null;
    }
    StringBuilder json = new StringBuilder();
    for (String column : columns) {
      json.append(json.isEmpty() ? '{' : ',');
      quote(column.startsWith(prefix) ? column.substring(prefix.length()) : column, json);
      json.append(':');
      Object value = row.get(column);
      if (value instanceof String text) {
        quote(text, json);
      } else {
        json.append(value instanceof BigDecimal number ? number.stripTrailingZeros() : value);
      }
    }
    return json.append('}').toString();
  }

  /** Flink's writer of bytes also escapes each half of a letter that takes two chars. */
  private static void quote(String text, StringBuilder json) {
    json.append('"');
    for (char letter : JsonStringEncoder.getInstance().quoteAsString(text)) {
      if (Character.isSurrogate(letter)) {
        json.append("\\u%04X".formatted((int) letter));
      } else {
        json.append(letter);
      }
    }
    json.append('"');
  }
}
