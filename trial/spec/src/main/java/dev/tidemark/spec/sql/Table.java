package dev.tidemark.spec.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** What a {@code CREATE TABLE} says. */
final class Table implements Definitions.Definition {
  /** Its catalog, its database and its name. */
  final List<String> fullName;

  final String name;
  final int line;

  /** Those that its records hold. */
  final Map<String, ColumnType> columns = new LinkedHashMap<>();

  /**
   * The script's own {@link #leaves}, if {@link AgreedTables} has replaced them. Otherwise empty.
   */
  final Map<String, ColumnType> asScripted = new LinkedHashMap<>();

  /** Each column of any kind as it is written, up to its constraint. */
  final Map<String, List<Token>> definitions = new LinkedHashMap<>();

  final Map<String, List<Token>> computed = new LinkedHashMap<>();

  /** The key of each metadata column. */
  final Map<String, String> metadata = new LinkedHashMap<>();

  final Map<String, String> options = new LinkedHashMap<>();
  List<String> primaryKey = List.of();
  List<String> partitionKey = List.of();

  /** The column of its WATERMARK clause, or empty. */
  String rowtime = "";

  List<Token> watermark = List.of();

  /** Whether the statement goes on with {@code AS SELECT}. */
  boolean filledAtOnce;

  /** Reads on after the table's name. It may be LIKE an earlier one. */
  Table(List<String> fullName, Cursor cursor, int line, Definitions earlier) {
    this.fullName = fullName;
    this.name = fullName.get(fullName.size() - 1);
    this.line = line;
    List<Cursor> elements = cursor.items();
    while (cursor.hasMore() && !filledAtOnce) {
      if (cursor.take("WITH")) {
        set(cursor.items());
      } else if (cursor.take("PARTITIONED", "BY")) {
        partitionKey = cursor.items().stream().map(Cursor::name).toList();
      } else if (cursor.take("LIKE")) {
        earlier.table(cursor.parts()).ifPresent(base -> inherit(base, cursor.rest()));
      } else {
        filledAtOnce = cursor.peek().is("AS");
        cursor.skip();
      }
    }
    elements.forEach(this::add);
  }

  /** Takes the columns that the planner has derived from its query. */
  void derive(String planned) {
    definitions.keySet().removeAll(columns.keySet());
    columns.clear();
    new Cursor(Token.in("(" + planned + ")")).items().forEach(this::add);
  }

  void set(List<Cursor> assignments) {
    for (Cursor each : assignments) {
      String key = each.next().text();
      each.take("=");
      options.put(key, each.next().text());
    }
  }

  private void inherit(Table base, List<Token> choices) {
    columns.putAll(base.columns);
    if (includes(choices, "GENERATED")) {
      computed.putAll(base.computed);
    }
    if (includes(choices, "METADATA")) {
      metadata.putAll(base.metadata);
    }
    definitions.putAll(base.definitions);
    definitions
        .keySet()
        .removeIf(
            each ->
                !columns.containsKey(each)
                    && !computed.containsKey(each)
                    && !metadata.containsKey(each));
    if (includes(choices, "OPTIONS")) {
      base.options.forEach(options::putIfAbsent);
    }
    if (includes(choices, "CONSTRAINTS")) {
      primaryKey = base.primaryKey;
    }
    if (includes(choices, "PARTITIONS") && partitionKey.isEmpty()) {
      partitionKey = base.partitionKey;
    }
    if (includes(choices, "WATERMARKS")) {
      rowtime = base.rowtime;
      watermark = base.watermark;
    }
  }

  private static boolean includes(List<Token> choices, String part) {
    for (String word : List.of(part, "ALL")) {
      for (int at = 1; at < choices.size(); at++) {
        if (choices.get(at).is(word)) {
          return !choices.get(at - 1).is("EXCLUDING");
        }
      }
    }
    return true;
  }

  private void add(Cursor element) {
    if (element.take("CONSTRAINT")) {
      element.next();
    }
    if (element.take("PRIMARY", "KEY")) {
      primaryKey = element.items().stream().map(Cursor::name).toList();
    } else if (element.take("WATERMARK", "FOR")) {
      rowtime = element.path();
      element.take("AS");
      watermark = element.rest();
    } else {
      definitions.put(
          element.peek().text(),
          Stream.concat(
                  Stream.of(element.peek()),
                  element.rest().stream().skip(1).takeWhile(each -> !each.is("PRIMARY")))
              .toList());
      addColumn(element.next().text(), element);
    }
  }

  private void addColumn(String column, Cursor rest) {
    if (rest.take("AS")) {
      computed.put(column, rest.rest().stream().takeWhile(each -> !each.is("COMMENT")).toList());
      return;
    }
    ColumnType type = ColumnType.read(rest);
    if (rest.take("METADATA")) {
      metadata.put(column, rest.take("FROM") ? rest.next().text() : column);
      return;
    }
    columns.put(column, type);
    if (rest.rest().stream().anyMatch(token -> token.is("PRIMARY"))) {
      primaryKey = List.of(column);
    }
  }

  String connector() {
    return options.getOrDefault("connector", "");
  }

  /** Of its records in a trial. A stand-in speaks JSON. */
  String format() {
    return Connector.isKafka(connector())
        ? options.getOrDefault("value.format", options.getOrDefault("format", "json"))
        : Connector.isCdc(connector()) ? "debezium-json" : "json";
  }

  /** Whether its records' values leave out the columns of their keys. */
  boolean keyIsApart() {
    return Connector.isKafka(connector())
        && "EXCEPT_KEY".equalsIgnoreCase(options.get("value.fields-include"));
  }

  boolean isChangelog() {
    return connector().equals("upsert-kafka") || format().startsWith("debezium-");
  }

  String formatOption(String key) {
    String full = format() + "." + key;
    return Connector.isKafka(connector())
        ? options.getOrDefault("value." + full, options.getOrDefault(full, ""))
        : "";
  }

  /** Its columns, with the fields of a ROW in the place of the ROW, as {@code bid.price}. */
  Map<String, ColumnType> leaves() {
    Map<String, ColumnType> leaves = new LinkedHashMap<>();
    addLeaves("", columns, leaves);
    return leaves;
  }

  private static void addLeaves(
      String prefix, Map<String, ColumnType> fields, Map<String, ColumnType> leaves) {
    fields.forEach(
        (field, type) -> {
          if (type.name().equals("ROW")) {
            addLeaves(prefix + field + ".", type.fields(), leaves);
          } else {
            leaves.put(prefix + field, type);
          }
        });
  }
}
