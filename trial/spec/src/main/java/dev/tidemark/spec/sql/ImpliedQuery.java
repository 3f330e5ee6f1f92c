package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets an output's query use the script's names: its columns of event time, and in an INSERT the
 * sink's columns. Each that it uses becomes a part of a WITH, so a stored query needs no script.
 */
record ImpliedQuery(Catalog catalog, Map<Table, Draft> inputs, List<Lookup> lookups) {
  private static final Pattern BY_THE_CALENDAR =
      Pattern.compile(
          "(?i)\\b((TUMBLE|HOP|CUMULATE|SESSION|DATE_FORMAT|EXTRACT|YEAR|QUARTER|MONTH|WEEK|DAYOF\\w+|HOUR|MINUTE)\\s*\\("
              + "|TO\\s+(HOUR|DAY|MONTH|YEAR)\\b|AS\\s+(DATE|TIME|TIMESTAMP)\\b)");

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
      columns =
          cursor.peek().is("(") && !new Cursor(cursor.rest()).take("(", "SELECT")
              ? cursor.items().stream().map(Cursor::name).toList()
              : List.copyOf(sink.columns.keySet());
    }
    List<Token> body = cursor.rest().stream().filter(token -> !token.is(";")).toList();
    if (body.isEmpty()) {
      return;
    }
    String text = query.text().substring(body.get(0).start(), body.get(body.size() - 1).end());
    for (Lookup lookup : lookups) {
      text = lookup.joinedPlainlyIn(text);
    }
    List<String> parts = definitionsFor(new Statement(text, 1, Token.in(text)), query);
    if (!columns.isEmpty()) {
      parts.add("`@rows`(%s) AS (%s)".formatted(quoted(columns), text));
      text =
          columns.stream()
              .map(column -> stored(sink, column))
              .collect(Collectors.joining(", ", "SELECT ", " FROM `@rows`"));
    }
    if (!parts.isEmpty()) {
      query.replace(functions + "WITH " + String.join(", ", parts) + " (" + text + ")");
    }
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
              default -> "";
            };
    String name = quoted(List.of(column));
    return cast.isEmpty() ? name : "CAST(%s AS %s) AS %s".formatted(name, cast, name);
  }

  /** A query's calendar is UTC's. One that moves its times has seen to that itself. */
  private void refuseAnotherZone(Statement query, Draft place) {
    String zone = catalog.settings.getOrDefault("table.local-time-zone", "UTC");
    for (Table table : inputs.keySet()) {
      ColumnType type = table.columns.get(table.rowtime);
      if (!zone.matches("(Etc/)?(UTC|GMT|Z)([+-]0[0:]*)?")
          && !table.rowtime.isEmpty()
          && (type == null || type.name().equals("TIMESTAMP_LTZ"))
          && query.sources().contains(table.name)
          && BY_THE_CALENDAR.matcher(query.text()).find()
          && query.mentions("TIMESTAMPADD", "(") == 0) {
        throw place.error(
            "the script's windows and dates are in %s, and a query's are in UTC. Move its times first, as in TIMESTAMPADD(MINUTE, 330, %s). For a zone with summer time, leave the query out"
                .formatted(zone, table.rowtime));
      }
    }
  }

  /** A query that took its logic from the script would follow the script's mistakes. */
  private void refuseBorrowedLogic(Statement query, Draft place) {
    String cure =
        "it uses the script's %s, and so would follow its mistakes. Write it out in the query: %s";
    for (Statement statement : catalog.script.statements()) {
      Cursor view = statement.cursor();
      String name = view.creates("VIEW") ? view.name() : "";
      if (query.sources().contains(name)
          && query.mentions(name, "AS", "(") + query.mentions(name, "(") == 0) {
        throw place.error(cure.formatted("view " + name, "WITH " + name + " AS (...)"));
      }
    }
    for (Table table : inputs.keySet()) {
      table.computed.forEach(
          (name, expression) -> {
            if (query.sources().contains(table.name)
                && !name.equals(table.rowtime)
                && query.mentions(name) > 0
                && query.mentions("AS", name) + query.mentions("as", name) == 0
                && inputs.keySet().stream().noneMatch(other -> other.columns.containsKey(name))) {
              throw place.error(
                  cure.formatted(
                      "computed column " + name, Token.spelled(expression) + " AS " + name));
            }
          });
    }
  }

  private List<String> definitionsFor(Statement query, Draft place) {
    refuseBorrowedLogic(query, place);
    refuseAnotherZone(query, place);
    List<String> parts = new ArrayList<>();
    inputs.forEach(
        (table, input) -> definitionOf(table, input, query).ifPresent(part -> parts.add(0, part)));
    lookups.stream()
        .filter(each -> query.sources().contains(each.name()))
        .forEach(each -> parts.add(each.inQuery()));
    return parts;
  }

  private Optional<String> definitionOf(Table table, Draft input, Statement query) {
    String time = input.at("time").given() ? input.at("time").text() : "event_time";
    String columns = columnsOf(table, input, time);
    if (query.mentions(table.rowtime) > 0
        && !table.rowtime.isEmpty()
        && !table.rowtime.equals(time)
        && !table.leaves().containsKey(table.rowtime)) {
      columns += ", " + quoted(List.of(time)) + " AS " + quoted(List.of(table.rowtime));
    }
    String rows = quoted(List.of(input.key()));
    String name = quoted(List.of(table.name));
    return (columns.equals("*") && rows.equals(name)) || !query.sources().contains(table.name)
        ? Optional.empty()
        : Optional.of("%s AS (SELECT %s FROM %s)".formatted(name, columns, rows));
  }

  /** The true value of a DATE is some time on its day, or in Avro its number. */
  private String columnsOf(Table table, Draft input, String time) {
    String date =
        new Formats(catalog, table).isAvro()
            ? "DATE_FROM_UNIX_DATE(CAST(%s AS INT))"
            : "CAST(%s AS DATE)";
    List<String> dates =
        table.leaves().entrySet().stream()
            .filter(leaf -> leaf.getValue().name().equals("DATE"))
            .map(Map.Entry::getKey)
            .toList();
    return dates.isEmpty()
        ? "*"
        : Stream.of(List.copyOf(table.leaves().keySet()), input.at("fields").keys(), List.of(time))
            .flatMap(List::stream)
            .distinct()
            .filter(
                column ->
                    column.equals(time)
                        || input.at("fields").at(column).given()
                        || input.at("key").texts().contains(column))
            .map(
                column ->
                    (dates.contains(column) ? date + " AS %<s" : "%s")
                        .formatted(quoted(List.of(column))))
            .collect(Collectors.joining(", "));
  }

  private static String quoted(List<String> names) {
    return names.stream()
        .map(name -> "`" + name.replace("`", "``") + "`")
        .collect(Collectors.joining(", "));
  }
}
