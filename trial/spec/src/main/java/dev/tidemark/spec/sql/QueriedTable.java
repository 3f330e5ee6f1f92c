package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A script's source as one query sees it. An input holds true values, such as a timestamp for any
 * spelling of its event time. This gives them back the meaning that the DDL has for them.
 *
 * @param place the query's, for errors
 */
record QueriedTable(Catalog catalog, Table table, Draft input, Statement query, Draft place) {
  List<Declared.Column> declared() {
    Map<String, String> times = EventTime.columns(table);
    List<Declared.Column> columns = new ArrayList<>();
    table
        .leaves()
        .forEach(
            (name, type) -> {
              if (times.containsKey(name) && type.name().endsWith("INT")) {
                columns.add(instant(name));
              } else if (name.equals(table.rowtime)) {
                // Flink gives a time attribute three digits, whatever its column has.
                columns.add(new Declared.Column(name, type.name(), 3, 0));
              } else if (table.asScripted.isEmpty() && field(name).text().startsWith("double")) {
                // The spec has the last word against a script that no contract.ddl backs.
                columns.add(new Declared.Column(name, "DOUBLE", 0, 0));
              } else {
                columns.add(Declared.Column.of(name, type));
              }
            });
    if (!table.leaves().containsKey(time())
        && (query.mentions(time()) > 0 || !table.rowtime.isEmpty())) {
      columns.add(instant(time()));
    }
    return columns;
  }

  private static Declared.Column instant(String name) {
    return new Declared.Column(name, "TIMESTAMP_LTZ", 3, 0);
  }

  /** A part of the query's WITH. Empty if the input will do as it is. */
  Optional<String> definition(Table sink) {
    if (!query.sources().contains(table.name)) {
      return Optional.empty();
    }
    Map<String, String> computed = new LinkedHashMap<>();
    table
        .leaves()
        .forEach((name, type) -> respelled(name, type).ifPresent(sql -> computed.put(name, sql)));
    boolean listed = !computed.isEmpty() || table.leaves().keySet().stream().allMatch(this::isHeld);
    if (needsRowtime(sink)) {
      rowtime().ifPresent(sql -> computed.put(table.rowtime, sql));
    }
    if (computed.isEmpty() && input.key().equals(table.name)) {
      return Optional.empty();
    }
    List<String> columns = new ArrayList<>();
    if (listed && !computed.isEmpty()) {
      inOrder().stream()
          .filter(name -> isHeld(name) || computed.containsKey(name))
          .forEach(
              name ->
                  columns.add(computed.getOrDefault(name, quoted(name)) + " AS " + quoted(name)));
    } else {
      columns.add("*");
      computed.forEach((name, sql) -> columns.add(sql + " AS " + quoted(name)));
    }
    return Optional.of(
        "%s AS (SELECT %s FROM %s)"
            .formatted(quoted(table.name), String.join(", ", columns), quoted(input.key())));
  }

  /** The table's columns of every kind, and then those that only the spec has. */
  private List<String> inOrder() {
    List<String> all = new ArrayList<>();
    for (String column : table.definitions.keySet()) {
      all.add(column);
      table.leaves().keySet().stream()
          .filter(leaf -> leaf.startsWith(column + "."))
          .forEach(all::add);
    }
    all.addAll(input.at("fields").keys());
    if (query.mentions(time()) > 0) {
      all.add(time());
    }
    return all.stream().distinct().toList();
  }

  private boolean needsRowtime(Table sink) {
    return !table.rowtime.isEmpty()
        && !table.rowtime.equals(time())
        && !table.leaves().containsKey(table.rowtime)
        && (query.mentions(table.rowtime) > 0
            || (query.selectsAll() && sink.columns.containsKey(table.rowtime)));
  }

  /** The true value of a DATE is some time on its day, or in Avro its number. */
  private Optional<String> respelled(String column, ColumnType type) {
    if (type.name().equals("DATE") && isHeld(column)) {
      boolean avro = new Formats(catalog, table).isAvro();
      return Optional.of(
          (avro ? "DATE_FROM_UNIX_DATE(CAST(%s AS INT))" : "CAST(%s AS DATE)")
              .formatted(quoted(column)));
    }
    boolean asDeclared =
        type.isText()
            ? (query.mentions(column) > 0 || query.selectsAll()) && !query.takesForATime(column)
            : query.takesForANumber(column) && !query.takesForATime(column);
    return column.equals(time()) && asDeclared ? asRecorded(column) : Optional.empty();
  }

  /**
   * The text or the number that holds the event time. Empty if the spec spells it in its own way.
   */
  private Optional<String> asRecorded(String column) {
    String spelling = EventTime.columns(table).get(column);
    ColumnType type = table.leaves().get(column);
    if (spelling == null
        || type == null
        || type.isTimestamp()
        || Formats.versionsOf(input).stream()
            .map(version -> version.at("fields").at(column))
            .anyMatch(mapping -> mapping.given() && !mapping.text().equals(column + spelling))) {
      return Optional.empty();
    }
    String pattern = EventTime.pattern(table.computed.getOrDefault(table.rowtime, List.of()));
    return Optional.of(
        type.isText()
            ? "DATE_FORMAT(%s, %s)".formatted(quoted(column), Lookup.literal(pattern))
            : (spelling.isEmpty() ? "UNIX_MILLIS(" : "UNIX_SECONDS(") + quoted(column) + ")");
  }

  /** The computed column of event time. Empty if the query computes that itself. */
  private Optional<String> rowtime() {
    List<Token> expression = table.computed.get(table.rowtime);
    // If the spec names another column as the time, that has the last word.
    if (expression == null
        || !EventTime.columns(table).containsKey(time())
        || EventTime.onlyReadsIt(expression)) {
      return Optional.of(quoted(time()));
    }
    if (EventTime.cutsItToSeconds(expression)) {
      return Optional.of("FLOOR(" + quoted(time()) + " TO SECOND)");
    }
    if (table.asScripted.isEmpty()) {
      if (query.defines(table.rowtime)) {
        return Optional.empty();
      }
      throw place.error(ImpliedQuery.borrowed(table.rowtime, expression));
    }
    List<String> words = new ArrayList<>();
    for (Cursor cursor = new Cursor(expression); cursor.hasMore(); ) {
      List<Token> rest = cursor.rest();
      boolean isTime = EventTime.columns(table).containsKey(cursor.path()) && rest.get(0).isName();
      List<Token> read = rest.subList(0, rest.size() - cursor.rest().size());
      words.add(isTime ? asRecorded(time()).orElse(quoted(time())) : Token.spelled(read));
      words.add(cursor.peek().start() > read.get(read.size() - 1).end() ? " " : "");
    }
    return Optional.of(String.join("", words));
  }

  private boolean isHeld(String column) {
    return column.equals(time())
        || field(column).given()
        || input.at("key").texts().contains(column);
  }

  private Draft field(String column) {
    return input.at("fields").at(column);
  }

  private String time() {
    return input.at("time").given() ? input.at("time").text() : "event_time";
  }

  static String quoted(String name) {
    return "`" + name.replace("`", "``") + "`";
  }
}
