package dev.tidemark.spec.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/**
 * A column's type.
 *
 * @param name one for all its synonyms
 * @param sizes its length, or its precision and scale, as far as they are written
 * @param fields those of a ROW, or by their place the types that an ARRAY or a MAP is of
 */
record ColumnType(
    String name, List<Integer> sizes, Map<String, ColumnType> fields, boolean nullable) {
  private static final Map<String, String> SYNONYMS =
      Map.of(
          "VARCHAR", "STRING", "CHAR", "STRING", "INTEGER", "INT", "DEC", "DECIMAL", "NUMERIC",
          "DECIMAL");

  private static final int USUAL_SCALE = 6;

  /** A true value has 18 digits, three of them before the point. */
  private static final int FINEST_SCALE = 15;

  /** It leaves room for amounts of 900 million. */
  private static final int FINEST_LOGGED_SCALE = 10;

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
    } else if (List.of("ARRAY", "MAP", "MULTISET").contains(name)) {
      items.forEach(item -> fields.put(String.valueOf(fields.size()), read(item)));
    }
    cursor.take("PRECISION");
    cursor.take("WITHOUT", "TIME", "ZONE");
    if (cursor.take("WITH", "LOCAL", "TIME", "ZONE")) {
      name = "TIMESTAMP_LTZ";
    }
    if (cursor.take("ARRAY") || cursor.take("MULTISET")) {
      Map<String, ColumnType> item = Map.of("0", new ColumnType(name, sizes, fields, true));
      return new ColumnType("ARRAY", List.of(), item, !cursor.take("NOT", "NULL"));
    }
    return new ColumnType(name, sizes, fields, !cursor.take("NOT", "NULL"));
  }

  /** One spelling for each type. */
  String spelled() {
    return bare() + (nullable ? "" : " NOT NULL");
  }

  /** The same, without its constraint. */
  String bare() {
    StringJoiner parts = new StringJoiner(", ", "<", ">").setEmptyValue("");
    fields.forEach(
        (field, type) -> parts.add((name.equals("ROW") ? field + " " : "") + type.spelled()));
    return switch (name) {
      case "DECIMAL" -> "DECIMAL(" + size(10) + ", " + scale() + ")";
      case "TIMESTAMP", "TIMESTAMP_LTZ" -> name + "(" + size(6) + ")";
      case "TIME" -> "TIME(" + size(0) + ")";
      default ->
          sizes.isEmpty() ? name + parts : (isText() ? "VARCHAR" : name) + "(" + size(0) + ")";
    };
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

  /** The timestamps that an ARRAY or a MAP holds, or else itself. */
  ColumnType ofItsTimes() {
    return fields.values().stream()
        .map(ColumnType::ofItsTimes)
        .filter(item -> item.isTimestamp() && !name.equals("ROW"))
        .findFirst()
        .orElse(this);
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
      case "DECIMAL" -> decimal(Math.min(999, (long) largest()), USUAL_SCALE);
      default -> "";
    };
  }

  /** As {@link #description}, but with values that a narrower type cannot hold. Empty if none. */
  String beyond(ColumnType other) {
    double most = Math.min(largest(), 2 * other.largest() + 1);
    if (other.largest() >= largest()
        || most * Math.pow(10, Math.min(scale(), digitsBeyond(other))) > 1e17) {
      return name.equals("DECIMAL") && other.name.equals("DECIMAL") && other.scale() < scale()
          ? decimal(Math.min(999, (long) largest()), digitsBeyond(other))
          : "";
    }
    return switch (name) {
      case "DECIMAL" -> decimal((long) most, digitsBeyond(other));
      case "BIGINT" -> "long 0.." + (long) most;
      case "INT", "SMALLINT", "TINYINT" -> "int 0.." + (long) most;
      default -> "";
    };
  }

  /**
   * For a log, whose decimals have all the digits that they may. Empty if the usual one will do.
   */
  String asWritten() {
    return name.equals("DECIMAL") && scale() > USUAL_SCALE
        ? decimal(Math.min(999, (long) largest()), FINEST_LOGGED_SCALE)
        : "";
  }

  private static int digitsBeyond(ColumnType other) {
    return Math.min(FINEST_SCALE, Math.max(USUAL_SCALE, other.scale() + 1));
  }

  private String decimal(long whole, int mostDigits) {
    return "decimal 0.."
        + whole
        + (scale() == 0 ? "" : "." + "9".repeat(Math.min(mostDigits, scale())));
  }

  /** The whole number up to which it holds them all. */
  double largest() {
    return switch (name) {
      case "TINYINT" -> Byte.MAX_VALUE;
      case "SMALLINT" -> Short.MAX_VALUE;
      case "INT" -> Integer.MAX_VALUE;
      case "BIGINT" -> 0x1p63;
      case "FLOAT" -> 0x1p24;
      case "DOUBLE" -> 0x1p53;
      case "DECIMAL" -> Math.pow(10, size(10) - scale()) - 1;
      default -> Double.POSITIVE_INFINITY;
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
