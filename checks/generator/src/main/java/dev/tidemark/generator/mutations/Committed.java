package dev.tidemark.generator.mutations;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidemark.generator.job.Sink;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The rows that one trial committed, in the order in which a reader sees them. */
public record Committed(Sink sink, List<JsonNode> rows) {
  /** Whether a reader who relies on the sink's guarantee can tell the two apart. */
  boolean differsFrom(Committed other) {
    return !seen().equals(other.seen());
  }

  private Object seen() {
    return switch (sink.guarantee()) {
      case EXACTLY_ONCE ->
          rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
      case AT_LEAST_ONCE -> new HashSet<>(rows);
      case UPSERT ->
          rows.stream().collect(Collectors.toMap(this::key, row -> row, (earlier, later) -> later));
    };
  }

  private List<JsonNode> key(JsonNode row) {
    return sink.key().stream().map(row::path).toList();
  }

  int repeats() {
    return rows.size() - new HashSet<>(rows).size();
  }

  /** Whether this field is ever less in a key's next row. */
  boolean stepsBack(String field) {
    Map<List<JsonNode>, Long> last = new HashMap<>();
    for (JsonNode row : rows) {
      Long before = last.put(key(row), row.path(field).asLong());
      if (before != null && before > row.path(field).asLong()) {
        return true;
      }
    }
    return false;
  }
}
