package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Lets an output's query use the script's names: its columns of event time, and in an INSERT the
 * sink's columns. Each that it uses becomes a part of a WITH, so a stored query needs no script.
 */
record ImpliedQuery(Catalog catalog, Map<Table, Draft> inputs, List<Lookup> lookups) {
  private static final String BORROWED =
      "it uses the script's %s, and so would follow its mistakes. Write it out in the query: %s";

  void fill(Table sink, Draft query) {
    List<Token> tokens = query.given() ? Token.in(query.text()) : List.of();
    Cursor cursor = new Cursor(tokens);
    while (new Cursor(cursor.rest()).creates("FUNCTION")) {
      cursor =
          new Cursor(cursor.rest().stream().dropWhile(token -> !token.is(";")).skip(1).toList());
    }
    String functions =
        cursor.rest().size() < tokens.size()
            ? query.text().substring(0, cursor.peek().start())
            : "";
    List<String> columns = List.of();
    if (cursor.take("INSERT", "INTO")) {
      if (!cursor.name().equals(sink.name)) {
        throw query.error("this output's table is " + sink.name);
      }
      columns = columnsFilled(cursor, sink);
    }
    List<Token> body = cursor.rest().stream().filter(token -> !token.is(";")).toList();
    if (body.isEmpty()) {
      return;
    }
    String text = query.text().substring(body.get(0).start(), body.get(body.size() - 1).end());
    for (Lookup lookup : lookups) {
      text = lookup.joinedPlainlyIn(text);
    }
    Statement select = new Statement(text, 1, Token.in(text));
    refuseBorrowedLogic(select, query);
    List<QueriedTable> sources = new ArrayList<>();
    inputs.forEach(
        (table, input) -> sources.add(0, new QueriedTable(catalog, table, input, select, query)));
    List<String> parts = new ArrayList<>();
    sources.forEach(source -> source.definition(sink).ifPresent(parts::add));
    lookups.stream()
        .filter(each -> select.sources().contains(each.name()))
        .forEach(each -> parts.add(each.inQuery()));
    Map<String, List<Declared.Column>> types = new TreeMap<>();
    sources.forEach(source -> types.put(source.input().key(), source.declared()));
    query.replace(
        declared(catalog, catalog.agreed(AgreedSetting.TIME_ZONE), types, sink)
            .after(functions + filling(sink, columns, text, parts)));
  }

  /** Reads on after an INSERT's table. */
  static List<String> columnsFilled(Cursor cursor, Table sink) {
    return cursor.peek().is("(") && !new Cursor(cursor.rest()).take("(", "SELECT")
        ? cursor.items().stream().map(Cursor::name).toList()
        : List.copyOf(sink.columns.keySet());
  }

  /**
   * A whole query with the rows that a SELECT puts into a sink.
   *
   * @param columns none if the SELECT names them itself
   * @param definitions the parts of its WITH
   */
  static String filling(Table sink, List<String> columns, String select, List<String> definitions) {
    List<String> parts = new ArrayList<>(definitions);
    String text = select;
    if (!columns.isEmpty()) {
      parts.add("`@rows`(%s) AS (%s)".formatted(quoted(columns), text));
      text =
          columns.stream()
              .map(column -> stored(sink, column))
              .collect(Collectors.joining(", ", "SELECT ", " FROM `@rows`"));
    }
    return parts.isEmpty() ? text : "WITH " + String.join(", ", parts) + " (" + text + ")";
  }

  /** An INSERT casts a number or a time to its column's type. */
  private static String stored(Table sink, String column) {
    ColumnType type = sink.columns.get(column);
    String cast =
        type == null
            ? ""
            : switch (type.name()) {
              case "DECIMAL" -> "DECIMAL(" + type.size(10) + ", " + type.scale() + ")";
              case "DOUBLE", "FLOAT" -> type.name();
              case "TIMESTAMP", "TIMESTAMP_LTZ" ->
                  type.size(6) < 3 ? "TIMESTAMP(" + type.size(6) + ")" : "";
              case "TIME" -> type.bare();
              default -> "";
            };
    String name = quoted(List.of(column));
    return cast.isEmpty() ? name : "CAST(%s AS %s) AS %s".formatted(name, cast, name);
  }

  /** A query that took its logic from the script would follow the script's mistakes. */
  private void refuseBorrowedLogic(Statement query, Draft place) {
    for (Statement statement : catalog.script.statements()) {
      Cursor view = statement.cursor();
      String name = view.creates("VIEW") ? view.name() : "";
      if (query.sources().contains(name)
          && query.mentions(name, "AS", "(") + query.mentions(name, "(") == 0) {
        throw place.error(BORROWED.formatted("view " + name, "WITH " + name + " AS (...)"));
      }
    }
    for (Table table : inputs.keySet()) {
      table.computed.forEach(
          (name, expression) -> {
            if (query.sources().contains(table.name)
                && !name.equals(table.rowtime)
                && query.mentions(name) > 0
                && !query.defines(name)
                && inputs.keySet().stream().noneMatch(other -> other.columns.containsKey(name))) {
              throw place.error(borrowed(name, expression));
            }
          });
    }
  }

  static String borrowed(String column, List<Token> expression) {
    return BORROWED.formatted(
        "computed column " + column, Token.spelled(expression) + " AS " + column);
  }

  static Declared declared(
      Catalog catalog, String zone, Map<String, List<Declared.Column>> columns, Table sink) {
    return new Declared(
        zone,
        columns,
        sink.leaves().entrySet().stream()
            .map(leaf -> new Declared.Column(leaf.getKey(), leaf.getValue().name(), 0, 0))
            .toList(),
        new Formats(catalog, sink).nullTexts());
  }

  static String quoted(List<String> names) {
    return names.stream().map(QueriedTable::quoted).collect(Collectors.joining(", "));
  }
}
