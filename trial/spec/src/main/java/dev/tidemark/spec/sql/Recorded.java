package dev.tidemark.spec.sql;

import dev.tidemark.spec.expression.Type;
import java.util.Map;

/**
 * What an input's records hold, as far as a table can read it.
 *
 * @param time the query's column of event time
 * @param stampsEventTime whether that is also each record's timestamp
 * @param values by their places in a record, such as {@code after.price}
 */
public record Recorded(
    String time, boolean stampsEventTime, boolean isChangelog, Map<String, Value> values) {
  /**
   * @param field the true field that is written there
   * @param asWritten for a time, a format that makes its text or number of the field's SQL. It is
   *     empty for any other field
   */
  public record Value(String field, Type type, String asWritten) {
    boolean isTime() {
      return !asWritten.isEmpty();
    }
  }
}
