package dev.tidemark.spec.sql;

import dev.tidemark.verdict.BadInputException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The tables that a script reads and writes, and its settings. */
final class Catalog {
  final Script script;
  final Map<String, String> settings;

  /** The statements that write, and the views that they read. */
  final Set<Statement> queries = new LinkedHashSet<>();

  /** The contract's queries. What they test for is drawn even if the script forgets it. */
  final List<Statement> required = new ArrayList<>();

  private final Map<String, Table> tables = new LinkedHashMap<>();
  private final Map<String, Statement> views = new HashMap<>();
  private final Set<String> read = new HashSet<>();
  private final Set<String> written = new HashSet<>();

  Catalog(Script script, Map<String, String> clusterSettings, AgreedTables agreed) {
    this.script = script;
    settings = new HashMap<>(clusterSettings);
    List<Statement> statements = script.statements();
    OneJob.require(script, statements);
    for (Statement statement : statements) {
      switch (statement.kind()) {
        case SET, RESET -> configure(statement, clusterSettings);
        case INSERT -> write(statement.target(), statement);

        default -> define(statement);
      }
    }
    if (written.isEmpty()) {
      throw script.error(1, "the script has no INSERT, so it submits no job");
    }
    tables.values().forEach(agreed::impose);
  }

  /** A setting that follows the job comes too late for it. */
  private void configure(Statement statement, Map<String, String> clusterSettings) {
    List<String> operands = statement.operands();
    if (statement.kind() == Statement.Kind.SET && !operands.isEmpty() && operands.size() != 2) {
      throw script.error(statement.line(), "write SET 'key' = 'value';");
    }
    if (written.isEmpty() && statement.kind() == Statement.Kind.RESET) {
      settings.keySet().removeIf(key -> operands.isEmpty() || operands.contains(key));
      clusterSettings.forEach(settings::putIfAbsent);
    } else if (written.isEmpty() && operands.size() == 2) {
      settings.put(operands.get(0), operands.get(1));
    }
  }

  private void define(Statement statement) {
    Cursor cursor = statement.cursor();
    Cursor view = statement.cursor();
    if (cursor.creates("TABLE")) {
      Table table = new Table(cursor, statement.line(), tables);
      // A temporary table hides a lasting one of its name.
      Cursor start = statement.cursor();
      boolean hides = start.take("CREATE", "TEMPORARY", "TABLE") && !start.take("IF");
      tables.merge(table.name, table, (first, later) -> hides && written.isEmpty() ? later : first);
      if (table.filledAtOnce) {
        write(table.name, statement);
        read.remove(table.name);
      }
    } else if (statement.cursor().creates("CATALOG")
        && !statement.text().contains("'generic_in_memory'")) {
      throw script.error(
          statement.line(),
          "a trial reaches no catalog. Declare the tables in the script, with CREATE TABLE");
    } else if (view.creates("VIEW")) {
      views.put(view.name(), statement);
    } else if (cursor.take("ALTER", "TABLE")) {
      Table table = tables.get(cursor.name());
      if (table == null || !cursor.take("SET")) {
        throw script.error(
            statement.line(), "of ALTER TABLE, only SET is read. Put this in the CREATE TABLE");
      }
      table.set(cursor.items());
    } else if (cursor.take("DROP", "TABLE") || cursor.take("DROP", "TEMPORARY", "TABLE")) {
      cursor.take("IF", "EXISTS");
      if (written.isEmpty()) {
        tables.remove(cursor.name());
      }
    }
  }

  private void write(String target, Statement statement) {
    if (!tables.containsKey(target)) {
      throw script.error(statement.line(), "no CREATE TABLE before this declares " + target);
    }
    written.add(target);
    follow(statement);
  }

  private void follow(Statement query) {
    if (queries.add(query)) {
      for (String name : query.sources()) {
        read.add(name);
        Statement view = views.get(name);
        if (view != null) {
          follow(view);
        }
      }
    }
  }

  /** In the order of their declarations. */
  List<Table> sources() {
    return tables.values().stream()
        .filter(table -> read.contains(table.name) && !isLookedUp(table))
        .toList();
  }

  List<Table> lookups() {
    return tables.values().stream().filter(this::isLookedUp).toList();
  }

  private boolean isLookedUp(Table table) {
    return !Connector.isKafka(table.connector())
        && !table.isChangelog()
        && table.rowtime.isEmpty()
        && mentions(table.name, "FOR", "SYSTEM_TIME");
  }

  List<Table> sinks() {
    return tables.values().stream().filter(table -> written.contains(table.name)).toList();
  }

  /** Its sources, lookups and sinks, after it has given them the options of their hints. */
  List<Table> usedWithHints() {
    List<Table> used =
        Stream.of(sources(), lookups(), sinks()).flatMap(List::stream).distinct().toList();
    for (Table table : used) {
      queries.forEach(query -> table.set(query.optionsHintedFor(table.name)));
    }
    return used;
  }

  /** The statements whose conditions the input must put to the test. */
  List<Statement> tested() {
    return Stream.concat(queries.stream(), required.stream()).toList();
  }

  boolean mentions(String name, String... words) {
    return queries.stream().anyMatch(query -> query.mentions(name, words) > 0);
  }

  BadInputException refusal(Table table, String problem) {
    return script.error(table.line, "table " + table.name + ": " + problem);
  }
}
