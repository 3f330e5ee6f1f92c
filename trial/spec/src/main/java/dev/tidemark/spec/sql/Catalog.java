package dev.tidemark.spec.sql;

import dev.tidemark.verdict.BadInputException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The tables that a script reads and writes, and its settings. */
final class Catalog {
  private static final String OWN_IDLE_TIMEOUT = "scan.watermark.idle-timeout";

  final Script script;

  /** As the job has them. A contract must ask {@link #agreed} for its own. */
  final Map<String, String> settings;

  /** The statements that write, and the views that they read. */
  final Set<Statement> queries = new LinkedHashSet<>();

  /** The contract's queries. What they test for is drawn even if the script forgets it. */
  final List<Statement> required = new ArrayList<>();

  /** Those that it uses, in the order of their declarations. */
  private final List<Table> tables = new ArrayList<>();

  private final Map<String, String> clusterSettings;
  private final AgreedTables agreed;
  private final Definitions definitions;
  private final Set<String> read = new HashSet<>();
  private final Set<String> written = new HashSet<>();

  Catalog(Script script, Map<String, String> clusterSettings, AgreedTables agreed) {
    this.script = script;
    this.clusterSettings = clusterSettings;
    this.agreed = agreed;
    settings = new HashMap<>(clusterSettings);
    definitions = new Definitions(script);
    List<Statement> statements = script.statements();
    OneJob.require(script, statements);
    for (Statement statement : statements) {
      switch (statement.kind()) {
        case SET, RESET -> configure(statement);
        case INSERT -> write(statement.target(), statement);

        default -> define(statement);
      }
    }
    if (written.isEmpty()) {
      throw script.error(1, "the script has no INSERT, so it submits no job");
    }
    tables.sort(Comparator.comparing(definitions.tables()::indexOf));
    tables.forEach(agreed::impose);
  }

  /** A setting that follows the job comes too late for it. */
  private void configure(Statement statement) {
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

  /** What a contract takes a setting to be. It is refused if only the script speaks of it. */
  String agreed(AgreedSetting setting) {
    String own = setting.in(settings);
    Optional<String> stated = agreed.isGiven() ? agreed.setting(setting) : Optional.of(own);
    if (stated.isEmpty() && !setting.isSame(own, setting.in(clusterSettings))) {
      throw new BadInputException(
          "%s sets %s, which decides what rows are right, and contract.ddl does not. If production has it so, add to that file: %s"
              .formatted(script.name(), setting.key, setting.statement(own)));
    }
    return stated.orElseGet(() -> setting.in(clusterSettings));
  }

  /** The same for a table's idle time-out, which an option of its own overrides. */
  String agreedIdleTimeout(Table table) {
    String own = table.options.get(OWN_IDLE_TIMEOUT);
    Optional<String> stated =
        agreed.isGiven() ? agreed.option(table, OWN_IDLE_TIMEOUT) : Optional.ofNullable(own);
    if (stated.isEmpty() && own != null) {
      throw refusal(
          table,
          "only the script says when it goes idle. If production has it so, give the input 'watermarks: {idleness: %dms}'"
              .formatted(AgreedSetting.millis(own)));
    }
    return stated.orElseGet(() -> agreed(AgreedSetting.IDLE_TIMEOUT));
  }

  private void define(Statement statement) {
    if (statement.cursor().creates("CATALOG")
        && !statement.text().contains("'generic_in_memory'")) {
      throw script.error(
          statement.line(),
          "a trial reaches no catalog. Declare the tables in the script, with CREATE TABLE");
    }
    // What follows the job changes none of its tables.
    if (written.isEmpty()) {
      Table table = definitions.apply(statement).orElse(null);
      if (table != null && table.filledAtOnce) {
        write(table.name, statement);
        read.remove(table.name);
      }
    }
  }

  private void write(String target, Statement statement) {
    use(
        definitions.namesIn(statement, List.of(target)).stream()
            .findFirst()
            .flatMap(definitions::table)
            .orElseThrow(
                () ->
                    script.error(
                        statement.line(), "no CREATE TABLE before this declares " + target)));
    written.add(target);
    follow(statement, definitions.namesIn(statement, statement.sources()));
  }

  private void follow(Statement query, List<List<String>> reads) {
    if (queries.add(query)) {
      for (List<String> name : reads) {
        Definitions.Definition found = definitions.find(name).orElse(null);
        if (found instanceof Definitions.View view) {
          follow(view.statement(), view.reads());
        } else if (found instanceof Table table) {
          use(table);
          read.add(table.name);
        }
      }
    }
  }

  private void use(Table table) {
    tables.remove(table);
    if (tables.stream().anyMatch(other -> other.name.equals(table.name))) {
      throw refusal(
          table, "the job uses two of this name, and a spec cannot tell them apart. Rename one");
    }
    tables.add(table);
  }

  /** In the order of their declarations. */
  List<Table> sources() {
    return tables.stream()
        .filter(table -> read.contains(table.name) && !isLookedUp(table))
        .toList();
  }

  List<Table> lookups() {
    return tables.stream().filter(this::isLookedUp).toList();
  }

  private boolean isLookedUp(Table table) {
    return !Connector.isKafka(table.connector())
        && !table.isChangelog()
        && table.rowtime.isEmpty()
        && mentions(table.name, "FOR", "SYSTEM_TIME");
  }

  List<Table> sinks() {
    return tables.stream().filter(table -> written.contains(table.name)).toList();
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
