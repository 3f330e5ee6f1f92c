package dev.tidemark.spec.sql;

import dev.tidemark.verdict.BadInputException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Turns a job's INSERTs, with its tables and views, into queries over the inputs' true fields. */
public final class OwnSql {
  /**
   * @param times by column, how the sink writes a time, in a spec's words
   */
  public record Query(String sql, Map<String, String> times, SinkKey key) {}

  private final Catalog catalog;
  private final List<Lookup> lookups;
  private final Map<String, String> bindings;
  private final List<String> outputs;
  private final Set<String> changelogs = new HashSet<>();
  private final Map<String, List<Declared.Column>> declared = new TreeMap<>();

  /** The sources, lookups and views, as the parts of a WITH. */
  private final List<String> parts = new ArrayList<>();

  /**
   * @throws BadInputException if it is more than one job, or reads a table that is no input
   */
  public OwnSql(
      Script script,
      List<Lookup> lookups,
      Map<String, String> bindings,
      Map<String, Recorded> inputs,
      List<String> outputs) {
    this.lookups = lookups;
    this.bindings = bindings;
    this.outputs = outputs;
    catalog = new Catalog(script, Map.of(), AgreedTables.NONE);
    for (Table table : catalog.sources()) {
      String name =
          nameAmong(List.copyOf(inputs.keySet()), table)
              .orElseThrow(() -> catalog.refusal(table, "it is no input"));
      OwnSource source = new OwnSource(table, name, Objects.requireNonNull(inputs.get(name)));
      if (table.isChangelog()) {
        changelogs.add(name);
      }
      declared.put(name, source.declared());
      parts.add(source.definition());
    }
    lookups.forEach(lookup -> parts.add(lookup.inQuery()));
    catalog.queries.stream()
        .filter(statement -> statement.cursor().creates("VIEW"))
        .sorted(Comparator.comparingInt(Statement::line))
        .forEach(view -> parts.add(definitionOf(view)));
  }

  /**
   * The statements among those that a job gave Flink's parser which declare or fill its tables.
   * Flink also parses the text of each view again, as a bare query.
   */
  public static Script scriptOf(List<String> parsed) {
    StringBuilder text = new StringBuilder();
    for (String each : parsed) {
      List<Token> tokens = Token.in(each);
      if (!tokens.isEmpty() && new Statement(each, 1, tokens).kind() != Statement.Kind.QUERY) {
        text.append(each).append("\n;\n");
      }
    }
    return new Script("the job's SQL", text.toString());
  }

  public boolean readsAsChanges(String input) {
    return changelogs.contains(input);
  }

  /**
   * @throws BadInputException unless just one INSERT fills the output
   */
  public Query queryOf(String name) {
    List<Table> sinks =
        catalog.sinks().stream()
            .filter(table -> nameAmong(outputs, table).equals(Optional.of(name)))
            .toList();
    List<Statement> inserts =
        catalog.queries.stream()
            .filter(each -> each.kind() == Statement.Kind.INSERT)
            .filter(each -> sinks.stream().anyMatch(sink -> sink.name.equals(each.target())))
            .toList();
    if (inserts.size() != 1) {
      throw catalog.script.error(1, "%d INSERTs fill %s".formatted(inserts.size(), name));
    }
    Table sink = sinks.get(0);
    Cursor cursor = inserts.get(0).cursor();
    cursor.take("EXECUTE");
    cursor.take("INSERT", "INTO");
    cursor.name();
    List<String> columns = ImpliedQuery.columnsFilled(cursor, sink);
    String query = ImpliedQuery.filling(sink, columns, selectIn(cursor), parts);
    // If the job's times are in another zone, its rows differ, and it is executed twice.
    return new Query(
        ImpliedQuery.declared(catalog, "UTC", declared, sink).after(query),
        new Formats(catalog, sink).spellingsOfTimes("sql"),
        SinkKey.of(sink));
  }

  private String definitionOf(Statement view) {
    Cursor cursor = view.cursor();
    cursor.creates("VIEW");
    String name = QueriedTable.quoted(cursor.name());
    List<String> columns = cursor.items().stream().map(Cursor::name).toList();
    while (cursor.hasMore() && !cursor.take("AS")) {
      cursor.next();
    }
    return "%s%s AS (%s)"
        .formatted(
            name,
            columns.isEmpty() ? "" : "(" + ImpliedQuery.quoted(columns) + ")",
            selectIn(cursor));
  }

  /** What a sink does about two rows with one key is no part of the query. */
  private String selectIn(Cursor cursor) {
    List<Token> tokens = new ArrayList<>();
    while (cursor.hasMore() && !cursor.take("ON", "CONFLICT")) {
      tokens.add(cursor.next());
    }
    String text = Token.spelled(tokens);
    for (Lookup lookup : lookups) {
      text = lookup.joinedPlainlyIn(text);
    }
    return text;
  }

  /** The input or output that a table's topic, its table in a database, or its name stands for. */
  private Optional<String> nameAmong(List<String> names, Table table) {
    return List.of(
            table.options.getOrDefault("topic", table.name),
            table.options.getOrDefault("table-name", table.name),
            table.name)
        .stream()
        .map(place -> bindings.getOrDefault(place, place))
        .filter(names::contains)
        .findFirst();
  }
}
