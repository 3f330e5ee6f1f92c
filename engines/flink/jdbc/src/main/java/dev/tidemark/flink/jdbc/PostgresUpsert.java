package dev.tidemark.flink.jdbc;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's {@code INSERT ... ON CONFLICT (key)}, which H2 lacks, as the standard's MERGE. */
final class PostgresUpsert {
  private static final Pattern UPSERT =
      Pattern.compile(
          """
          \\s* INSERT \\s+ INTO \\s+ (?<table>[\\w."]+) (?: \\s+ AS \\s+ (?<alias>\\w+) )?
          \\s* (?: \\( (?<columns>[^)]*) \\) )? \\s* VALUES \\s* \\( (?<values>.*) \\)
          \\s* ON \\s+ CONFLICT \\s* \\( (?<key>[^)]*) \\) \\s* DO \\s+
          (?: NOTHING | UPDATE \\s+ SET \\s+ (?<set>.*?) (?: \\s+ WHERE \\s+ (?<where>.*?) )? ) [\\s;]*
          """,
          Pattern.CASE_INSENSITIVE | Pattern.DOTALL | Pattern.COMMENTS);

  /** A string, a quoted name, or one character. */
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|\"[^\"]*\"|.", Pattern.DOTALL);

  /**
   * What stands for one row of values.
   *
   * @param probe proposes the same row and changes nothing, if the MERGE has just changed nothing
   * @param updatedBy the key by which it meets a row to update, or null for {@code DO NOTHING}
   */
  record Translation(String merge, String probe, @Nullable Set<String> updatedBy) {}

  private PostgresUpsert() {}

  /** Takes a statement with numbered parameters. Empty unless it is such an insert. */
  static List<Translation> translate(String sql, Table table) throws SQLException {
    Matcher upsert = UPSERT.matcher(sql);
    List<Translation> rows = new ArrayList<>();
    for (String row :
        upsert.matches() ? split("(" + upsert.group("values") + ")") : List.<String>of()) {
      rows.add(translate(upsert, split(row.substring(1, row.length() - 1)), table));
    }
    return rows;
  }

  private static Translation translate(Matcher upsert, List<String> values, Table table)
      throws SQLException {
    List<String> columns =
        upsert.group("columns") == null
            ? table.columnNames().stream().limit(values.size()).toList()
            : split(upsert.group("columns"));
    List<String> key = split(upsert.group("key"));
    if (columns.size() != values.size()) {
      throw new SQLException("INSERT has not as many expressions as target columns", "42601");
    }
    Set<String> keyNames = key.stream().map(Table::plain).collect(Collectors.toSet());
    if (!table.uniqueKeys().contains(keyNames)) {
      throw new SQLException(
          "there is no unique constraint matching the ON CONFLICT specification", "42P10");
    }
    String target = upsert.group("alias") == null ? upsert.group("table") : upsert.group("alias");
    String names = String.join(", ", columns);
    String typedValues =
        IntStream.range(0, columns.size())
            .mapToObj(i -> "CAST(%s AS %s)".formatted(values.get(i), table.typeOf(columns.get(i))))
            .collect(Collectors.joining(", "));
    String matched =
        upsert.group("set") == null
            ? ""
            : "WHEN MATCHED %s THEN UPDATE SET %s"
                .formatted(
                    upsert.group("where") == null ? "" : "AND " + upsert.group("where"),
                    upsert.group("set"));
    String equals = table.hasEqualNulls(keyNames) ? " IS NOT DISTINCT FROM " : " = ";
    String merge =
        "MERGE INTO %s %s USING (VALUES (%s)) excluded(%s) ON %s %s WHEN NOT MATCHED THEN INSERT (%s) VALUES (%s)"
            .formatted(
                upsert.group("table"),
                upsert.group("alias") == null ? "" : target,
                typedValues,
                names,
                key.stream()
                    .map(column -> target + "." + column + equals + "excluded." + column)
                    .collect(Collectors.joining(" AND ")),
                matched,
                names,
                columns.stream().map("excluded."::concat).collect(Collectors.joining(", ")));
    String probe =
        "INSERT INTO %s (%s) VALUES (%s) ON CONFLICT DO NOTHING"
            .formatted(upsert.group("table"), names, typedValues);
    return new Translation(merge, probe, upsert.group("set") == null ? null : keyNames);
  }

  /** MERGE has its condition before its assignments, so each parameter must say which it is. */
  static String numberParameters(String sql) {
    StringBuilder numbered = new StringBuilder();
    int parameters = 0;
    for (Matcher token = TOKEN.matcher(sql); token.find(); ) {
      numbered.append(token.group().equals("?") ? "?" + ++parameters : token.group());
    }
    return numbered.toString();
  }

  /** At the commas that are in no brackets or quotes. */
  static List<String> split(String list) {
    List<String> items = new ArrayList<>();
    int depth = 0;
    int start = 0;
    for (Matcher token = TOKEN.matcher(list); token.find(); ) {
      depth += token.group().equals("(") ? 1 : token.group().equals(")") ? -1 : 0;
      if (depth == 0 && token.group().equals(",")) {
        items.add(list.substring(start, token.start()).strip());
        start = token.end();
      }
    }
    items.add(list.substring(start).strip());
    return items;
  }
}
