package dev.tidemark.generator.steps;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Relation;
import java.util.ArrayList;
import java.util.List;

/** What a window and a running total both compute. */
final class Totals {
  private Totals() {}

  /** The key, any bounds, a count, and a total of each number. */
  static List<Column> columns(List<Column> given, Column... bounds) {
    List<Column> columns = new ArrayList<>(Column.plus(given.subList(0, 1), bounds));
    columns.add(Column.whole("events"));
    given.stream()
        .filter(column -> List.of("qty", "price", "worth").contains(column.name()))
        .forEach(columns::add);
    return columns;
  }

  static String select(Relation from) {
    return "COUNT(*) AS events, SUM(qty) AS qty, MAX(price) AS price"
        + (from.has("worth") ? ", SUM(worth) AS worth" : "");
  }
}
