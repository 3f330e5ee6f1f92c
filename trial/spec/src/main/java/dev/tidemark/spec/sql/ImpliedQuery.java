package dev.tidemark.spec.sql;

import dev.tidemark.spec.yaml.Draft;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Lets an output's query use the script's names: its views, its computed columns, and in an INSERT
 * the sink's columns. Each that it uses becomes a part of a WITH, so a stored query needs no
 * script.
 */
record ImpliedQuery(Catalog catalog, Map<Table, Draft> inputs) {
  void fill(Table sink, Draft query) {
    List<Token> tokens = query.given() ? Token.in(query.text()) : List.of();
    Cursor cursor = new Cursor(tokens);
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
    List<String> parts = definitionsFor(new Statement(text, 1, body));
    if (!columns.isEmpty()) {
      parts.add("`@rows`(%s) AS (%s)".formatted(quoted(columns), text));
      text = "SELECT * FROM `@rows`";
    }
    if (!parts.isEmpty()) {
      query.replace("WITH " + String.join(", ", parts) + " (" + text + ")");
    }
  }

  private List<String> definitionsFor(Statement query) {
    List<Statement> used = new ArrayList<>(List.of(query));
    List<String> parts = new ArrayList<>();
    List<Statement> statements = new ArrayList<>(catalog.script.statements());
    Collections.reverse(statements);
    for (Statement statement : statements) {
      Cursor view = statement.cursor();
      String name = view.creates("VIEW") ? view.name() : null;
      if (name != null
          && !definesItsOwn(query, name)
          && used.stream().anyMatch(each -> each.sources().contains(name))) {
        used.add(statement);
        List<String> columns = view.items().stream().map(Cursor::name).toList();
        List<Token> select =
            view.rest().stream().dropWhile(token -> !token.is("AS")).skip(1).toList();
        parts.add(
            0,
            "%s%s AS (%s)"
                .formatted(
                    quoted(List.of(name)),
                    columns.isEmpty() ? "" : "(" + quoted(columns) + ")",
                    spelled(select)));
      }
    }
    inputs.forEach(
        (table, input) -> definitionOf(table, input, used).ifPresent(part -> parts.add(0, part)));
    return parts;
  }

  private static boolean definesItsOwn(Statement query, String name) {
    return query.mentions(name, "AS", "(") > 0;
  }

  private Optional<String> definitionOf(Table table, Draft input, List<Statement> used) {
    StringBuilder columns = new StringBuilder();
    Map<String, String> more = new LinkedHashMap<>();
    table.computed.forEach((name, expression) -> more.put(name, spelled(expression)));
    String time = input.at("time").given() ? input.at("time").text() : "event_time";
    if (!table.rowtime.isEmpty()
        && !table.rowtime.equals(time)
        && !table.leaves().containsKey(table.rowtime)) {
      more.put(table.rowtime, quoted(List.of(time)));
    }
    more.keySet().removeIf(name -> used.stream().allMatch(each -> each.mentions(name) == 0));
    more.forEach((name, value) -> columns.append(", " + value + " AS " + quoted(List.of(name))));
    String rows = quoted(List.of(input.key()));
    if (DebeziumVersions.suffice(catalog, table)
        && used.stream().anyMatch(each -> each.mentions(table.name, "FOR", "SYSTEM_TIME") > 0)) {
      rows =
          "(SELECT *, ROW_NUMBER() OVER (PARTITION BY %s ORDER BY %s DESC) AS `@latest` FROM %s) WHERE `@latest` = 1 AND op <> 'd'"
              .formatted(quoted(table.primaryKey), quoted(List.of(time)), rows);
    }
    String name = quoted(List.of(table.name));
    return (columns.isEmpty() && rows.equals(name))
            || used.stream().noneMatch(each -> each.sources().contains(table.name))
        ? Optional.empty()
        : Optional.of("%s AS (SELECT *%s FROM %s)".formatted(name, columns, rows));
  }

  private static String quoted(List<String> names) {
    return names.stream()
        .map(name -> "`" + name.replace("`", "``") + "`")
        .collect(Collectors.joining(", "));
  }

  /** On one line, so that an error still names the query's own. */
  private String spelled(List<Token> tokens) {
    StringBuilder text = new StringBuilder();
    int end = Integer.MAX_VALUE;
    for (Token token : tokens) {
      text.append(token.start() > end ? " " : "")
          .append(catalog.script.text(), token.start(), token.end());
      end = token.end();
    }
    return text.toString();
  }
}
