package dev.tidemark.spec.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import dev.tidemark.spec.text.Mistake;
import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A table that a script looks up by processing time. Its rows are given, and do not change. */
public final class Lookup {
  /** Where the rows are kept among the job's files. */
  static final String FOLDER = "/tidemark/lookups/";

  final Table table;
  private final List<@Nullable String[]> rows;

  /**
   * @param csv has the table's columns, in their order. Its first line may name them
   */
  Lookup(Table table, String csv) {
    this.table = table;
    try (MappingIterator<@Nullable String[]> lines =
        new CsvMapper()
            .readerFor(String[].class)
            .withFeatures(
                CsvParser.Feature.WRAP_AS_ARRAY,
                CsvParser.Feature.SKIP_EMPTY_LINES,
                CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL)
            .readValues(csv.replace("\uFEFF", ""))) {
      rows = lines.readAll();
    } catch (IOException e) {
      throw new Mistake("this is no CSV: " + e.getMessage());
    }
    if (!rows.isEmpty() && Arrays.toString(rows.get(0)).equalsIgnoreCase(columns().toString())) {
      rows.remove(0);
    }
    if (rows.isEmpty() || rows.stream().anyMatch(row -> row.length != columns().size())) {
      throw new Mistake(rows.isEmpty() ? "it has no row" : "a row has too many or too few columns");
    }
    table.columns.forEach(this::requireValuesOf);
  }

  private void requireValuesOf(String column, ColumnType type) {
    String form =
        switch (type.name()) {
          case "TINYINT", "SMALLINT", "INT", "BIGINT" -> "[-+]?\\d+";
          case "DECIMAL", "FLOAT", "DOUBLE" -> "[-+]?[\\d.]+([eE][-+]?\\d+)?";
          case "BOOLEAN" -> "(?i)true|false";
          default -> "(?s).*";
        };
    for (String value : valuesOf(column)) {
      if (!value.strip().matches(form)) {
        throw new Mistake("its %s '%s' is no %s".formatted(column, value, type.name()));
      }
    }
  }

  /** Those of the script among a job's files. */
  public static List<Lookup> among(Map<String, String> files) {
    return Script.among(files).stream()
        .filter(any -> files.keySet().stream().anyMatch(file -> file.startsWith(FOLDER)))
        .flatMap(script -> new Catalog(script, Map.of(), AgreedTables.NONE).lookups().stream())
        .filter(table -> files.containsKey(FOLDER + table.name))
        .map(table -> asScripted(table, files))
        .toList();
  }

  /** The file has the agreed columns, of which the script may declare some, in any order. */
  private static Lookup asScripted(Table table, Map<String, String> files) {
    Map<String, ColumnType> own = new LinkedHashMap<>(table.columns);
    AgreedTables.among(files, Map.of()).impose(table);
    Lookup lookup =
        new Lookup(
            table, new String(Base64.getDecoder().decode(files.get(FOLDER + table.name)), UTF_8));
    List<String> agreed = lookup.columns();
    lookup.rows.replaceAll(
        row -> own.keySet().stream().map(name -> row[agreed.indexOf(name)]).toArray(String[]::new));
    table.columns.clear();
    table.columns.putAll(own);
    return lookup;
  }

  public String name() {
    return table.name;
  }

  public List<@Nullable String[]> rows() {
    return rows;
  }

  /** Its connector then asks the trial's server. */
  public boolean isInPostgres() {
    return table.connector().equals("jdbc")
        && table.options.getOrDefault("url", "").startsWith("jdbc:postgresql:");
  }

  /** Whether a stand-in answers in the place of its connector. */
  public boolean isReplaced() {
    return !isInPostgres();
  }

  /** The planner asks for no stand-in of a table with the older {@code connector.type}. */
  public String withCurrentOptions(Statement statement, String text) {
    return statement.line() == table.line ? text.replace("'connector.type'", "'connector'") : text;
  }

  /** The statements that create and fill it. */
  public String inPostgres() {
    String name = table.options.getOrDefault("table-name", table.name);
    return (name.contains(".")
            ? "CREATE SCHEMA IF NOT EXISTS " + name.substring(0, name.indexOf('.')) + "; "
            : "")
        + "%s; INSERT INTO %s %s".formatted(ImpliedSpec.inDatabase(table), name, values());
  }

  /** A part of a query's WITH. */
  String inQuery() {
    return "`%s` AS (SELECT %s FROM (%s) AS given(`%s`))"
        .formatted(
            table.name,
            table.columns.entrySet().stream()
                .map(
                    column ->
                        "CAST(`%s` AS %s) AS `%1$s`"
                            .formatted(column.getKey(), typeInQuery(column.getValue())))
                .collect(Collectors.joining(", ")),
            values(),
            String.join("`, `", columns()));
  }

  /** Without the time of the lookup, since the rows are the same at any. */
  String joinedPlainlyIn(String query) {
    return query.replaceAll(
        "(\\b"
            + Pattern.quote(table.name)
            + "`?\\s+)(?i)FOR\\s+SYSTEM_TIME\\s+AS\\s+OF\\s+[\\w.`]+(\\(\\))?",
        "$1");
  }

  private static String typeInQuery(ColumnType type) {
    return type.name().equals("DECIMAL")
        ? type.bare()
        : type.isTimestamp() ? "TIMESTAMP(3)" : type.name();
  }

  List<String> columns() {
    return List.copyOf(table.columns.keySet());
  }

  List<String> valuesOf(String column) {
    int place = columns().indexOf(column);
    return rows.stream().map(row -> row[place]).filter(Objects::nonNull).distinct().toList();
  }

  private String values() {
    return rows.stream()
        .map(
            row ->
                Arrays.stream(row).map(Lookup::literal).collect(Collectors.joining(", ", "(", ")")))
        .collect(Collectors.joining(", ", "VALUES ", ""));
  }

  static String literal(@Nullable String text) {
    return text == null ? "NULL" : "'" + text.replace("'", "''") + "'";
  }
}
