package dev.tidemark.spec.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A column's type.
 *
 * @param name one for all its synonyms
 * @param sizes its length, or its precision and scale, as far as they are written
 * @param fields those of a ROW
 */
record ColumnType(
    String name, List<Integer> sizes, Map<String, ColumnType> fields, boolean nullable) {
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "VARCHAR", "STRING", "CHAR", "STRING", "INTEGER", "INT", "DEC", "DECIMAL", "NUMERIC",
          "DECIMAL");

  static ColumnType read(Cursor cursor) {
    String word = cursor.next().text().toUpperCase(Locale.ROOT);
    String name = SYNONYMS.getOrDefault(word, word);
    List<Cursor> items = cursor.items();
    List<Integer> sizes =
        items.stream()
            .map(item -> item.peek().text())
            .filter(text -> text.matches("\\d{1,9}"))
            .map(Integer::valueOf)
            .toList();
    Map<String, ColumnType> fields = new LinkedHashMap<>();
    if (name.equals("ROW")) {
      items.forEach(item -> fields.put(item.next().text(), read(item)));
    }
    cursor.take("PRECISION");
    cursor.take("WITHOUT", "TIME", "ZONE");
    if (cursor.take("WITH", "LOCAL", "TIME", "ZONE")) {
      name = "TIMESTAMP_LTZ";
    }
    if (cursor.take("ARRAY") || cursor.take("MULTISET")) {
      name = "ARRAY";
    }
    return new ColumnType(name, sizes, fields, !cursor.take("NOT", "NULL"));
  }

  int size(int otherwise) {
    return sizes.isEmpty() ? otherwise : sizes.get(0);
  }

  int scale() {
    return sizes.size() < 2 ? 0 : sizes.get(1);
  }

  boolean isTimestamp() {
    return name.startsWith("TIMESTAMP");
  }

  boolean isText() {
    return name.equals("STRING");
  }

  boolean mayBeKey() {
    return isText() || name.equals("INT") || name.equals("BIGINT");
  }

  /** The values that a spec's field of this type gets. Empty if there is no such field. */
  String description() {
    return switch (name) {
      case "STRING", "INT", "BOOLEAN", "DOUBLE", "FLOAT" -> name.toLowerCase(Locale.ROOT);
      case "BIGINT" -> "long";
      case "SMALLINT" -> "int 0..1000";
      case "TINYINT" -> "int 0..100";
      case "DATE", "TIMESTAMP", "TIMESTAMP_LTZ" -> "time";
      case "DECIMAL" -> {
        String whole = size(10) > scale() ? "9".repeat(Math.min(3, size(10) - scale())) : "0";
        yield "decimal 0.." + whole + (scale() == 0 ? "" : "." + "9".repeat(Math.min(6, scale())));
      }
      default -> "";
    };
  }

  /** The type that Flink's JDBC connector documents for it. */
  String inDatabase(boolean mysql) {
    return switch (name) {
      case "STRING" -> sizes.isEmpty() && !mysql ? "text" : "varchar(" + size(255) + ")";
      case "DECIMAL" -> "decimal(" + size(10) + ", " + scale() + ")";
      case "TINYINT" -> "smallint";
      case "FLOAT" -> mysql ? "float" : "real";
      case "DOUBLE" -> mysql ? "double" : "double precision";
      case "TIMESTAMP", "TIMESTAMP_LTZ" -> (mysql ? "datetime(" : "timestamp(") + size(6) + ")";
      default -> name.toLowerCase(Locale.ROOT);
    };
  }
}
