package dev.tidemark.spec.sql;

import dev.tidemark.verdict.GapKind;
import dev.tidemark.verdict.Scope.Gap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A script's tables as their producers and consumers have them, from {@code contract.ddl}. Records
 * are written and read by these, so they do not follow a mistake in the script's own DDL.
 */
public final class AgreedTables {
  /** Its name among a job's files. */
  public static final String FILE = "/tidemark/tables.sql";

  static final AgreedTables NONE = new AgreedTables(new Script("", ""));

  /** The options by which a trial writes and reads records. */
  private static final Pattern OF_RECORDS =
      Pattern.compile(
          "connector|(key\\.|value\\.)?format|key\\.fields(-prefix)?|value\\.fields-include"
              + "|.*\\.(timestamp-format\\.standard|schema-include|field-delimiter)");

  private final Definitions definitions;

  /** What its SET statements say. */
  private final Map<String, String> settings = new HashMap<>();

  private final boolean isGiven;

  AgreedTables(Script ddl) {
    definitions = new Definitions(ddl);
    isGiven = !ddl.name().isEmpty();
    for (Statement statement : ddl.statements()) {
      Token verb = statement.cursor().peek();
      if (statement.kind() == Statement.Kind.OTHER
          && !verb.isAny(List.of("CREATE", "ALTER", "DROP", "USE", "LOAD", "UNLOAD"))) {
        throw ddl.error(
            statement.line(), verb.text() + " is not read here. Put this in a CREATE TABLE");
      }
      definitions.apply(statement);
      if (statement.kind() == Statement.Kind.SET && statement.operands().size() == 2) {
        settings.put(statement.operands().get(0), statement.operands().get(1));
      }
    }
  }

  /** Whether the spec has such a file. If not, the script stands for production. */
  boolean isGiven() {
    return isGiven;
  }

  Optional<String> setting(AgreedSetting setting) {
    return Optional.ofNullable(settings.get(setting.key));
  }

  Optional<String> option(Table table, String key) {
    return counterpartOf(table).map(agreed -> agreed.options.get(key));
  }

  /** Those among a job's files. */
  static AgreedTables among(Map<String, String> files, Map<String, String> environment) {
    String stored = files.get(FILE);
    return stored == null ? NONE : new AgreedTables(Script.decoded(FILE, stored).with(environment));
  }

  /** Whether it has a {@code CREATE TABLE AS}, whose columns only the planner knows. */
  public static boolean needPlanOf(Script script) {
    return script.statements().stream().anyMatch(OneJob::fillsATable);
  }

  /**
   * The text of such a file, for the tables and settings as a script has them today.
   *
   * @param configuration the settings of the cluster
   * @param planned each sink's columns in SQL, if {@link #needPlanOf} the script
   */
  public static String copiedFrom(
      Script script, Map<String, String> configuration, Map<String, String> planned) {
    Catalog catalog = new Catalog(script, configuration, NONE);
    String settings =
        Stream.of(AgreedSetting.values())
            .map(each -> each.statement(each.in(catalog.settings)) + "\n")
            .collect(Collectors.joining());
    return used(catalog, planned).stream()
        .map(AgreedTables::declaration)
        .collect(Collectors.joining("\n", settings + "\n", ""));
  }

  private static List<Table> used(Catalog catalog, Map<String, String> planned) {
    List<Table> used = catalog.usedWithHints();
    for (Table table : used) {
      String columns = planned.get(table.name);
      if (table.filledAtOnce && columns != null) {
        table.derive(columns);
      }
    }
    return used;
  }

  /** Whether a job is a script with no such file, so that its contract follows the script. */
  public static boolean areLackingAmong(Map<String, String> files) {
    return Script.among(files).isPresent() && !files.containsKey(FILE);
  }

  /**
   * Where a job's script differs from its file, if it has one. Each of these keeps a run from
   * passing, since no data may happen to show the difference.
   */
  public static List<Gap> gapsAmong(
      Map<String, String> files,
      Map<String, String> environment,
      Map<String, String> configuration) {
    List<Gap> gaps =
        new ArrayList<>(gaps(files, environment, Map.of(), table -> !table.filledAtOnce));
    Script.among(files)
        .ifPresent(
            script ->
                gaps.addAll(
                    among(files, environment)
                        .gapsInSettings(new Catalog(script, configuration, NONE).settings)));
    return gaps;
  }

  private List<Gap> gapsInSettings(Map<String, String> scripted) {
    List<Gap> gaps = new ArrayList<>();
    for (AgreedSetting each : AgreedSetting.values()) {
      String own = each.in(scripted);
      setting(each)
          .filter(agreed -> !each.isSame(agreed, own))
          .ifPresent(
              agreed ->
                  gaps.add(
                      GapKind.TABLE.of(
                          "the setting " + each.key,
                          "the script has %s, and contract.ddl has %s. Mend the script, or that file if production is as the script says"
                              .formatted(Lookup.literal(own), Lookup.literal(agreed)))));
    }
    return gaps;
  }

  /** The rest of those gaps, which the engine reports once it has each sink's columns. */
  public static List<Gap> gapsInPlan(
      Map<String, String> files, Map<String, String> environment, Map<String, String> planned) {
    return Script.among(files).filter(AgreedTables::needPlanOf).isEmpty()
        ? List.of()
        : gaps(files, environment, planned, table -> table.filledAtOnce);
  }

  private static List<Gap> gaps(
      Map<String, String> files,
      Map<String, String> environment,
      Map<String, String> planned,
      Predicate<Table> compared) {
    Script script = Script.among(files).orElse(null);
    if (script == null || !files.containsKey(FILE)) {
      return List.of();
    }
    Catalog catalog = new Catalog(script, Map.of(), NONE);
    AgreedTables agreed = among(files, environment);
    List<Gap> gaps = new ArrayList<>();
    for (Table table : used(catalog, planned).stream().filter(compared).toList()) {
      agreed
          .objectionTo(table, catalog.sinks().contains(table))
          .ifPresent(why -> gaps.add(GapKind.TABLE.of("the table " + table.name, why)));
    }
    return gaps;
  }

  private Optional<String> objectionTo(Table table, boolean isWritten) {
    Table agreed = counterpartOf(table).orElse(null);
    if (agreed == null) {
      return Optional.of(
          "contract.ddl lacks it. If production has it so, add to that file: "
              + declaration(table).replaceAll("\n *", " ").strip());
    }
    List<String> differences = TableComparison.of(table, agreed, isWritten);
    return differences.isEmpty()
        ? Optional.empty()
        : Optional.of(
            String.join("; ", differences)
                + ". Mend the script, or that file if production is as the script says");
  }

  private static String declaration(Table table) {
    StringJoiner elements = new StringJoiner(",\n  ", " (\n  ", "\n)").setEmptyValue("");
    table.definitions.values().forEach(tokens -> elements.add(Token.spelled(tokens)));
    if (!table.rowtime.isEmpty()) {
      elements.add(
          "WATERMARK FOR `%s` AS %s".formatted(table.rowtime, Token.spelled(table.watermark)));
    }
    if (!table.primaryKey.isEmpty()) {
      elements.add("PRIMARY KEY (`" + String.join("`, `", table.primaryKey) + "`) NOT ENFORCED");
    }
    return "CREATE TABLE `%s`%s%s WITH (%s);\n"
        .formatted(
            table.name,
            elements,
            table.partitionKey.isEmpty()
                ? ""
                : " PARTITIONED BY (`" + String.join("`, `", table.partitionKey) + "`)",
            AgreedOptions.of(table).entrySet().stream()
                .map(
                    each -> Lookup.literal(each.getKey()) + " = " + Lookup.literal(each.getValue()))
                .collect(Collectors.joining(", ")));
  }

  private static boolean isOfRecords(String option) {
    return OF_RECORDS.matcher(option).matches();
  }

  /** The one of its name, or else of its topic. */
  private Optional<Table> counterpartOf(Table table) {
    return definitions.table(table.fullName).or(() -> onTopicOf(table));
  }

  private Optional<Table> onTopicOf(Table table) {
    String topic = table.options.get("topic");
    return definitions.tables().stream()
        .filter(each -> topic != null && topic.equals(each.options.get("topic")))
        .findFirst();
  }

  /** Overwrites a script's table with the agreed one. What only it has, it keeps. */
  void impose(Table table) {
    Table agreed = counterpartOf(table).orElse(null);
    if (agreed == null) {
      return;
    }
    String topic = agreed.options.get("topic");
    if (topic != null && onTopicOf(table).isPresent()) {
      // A script that names another table's topic then gets that table's records.
      table.options.put("topic", topic);
    }
    impose(agreed, table);
  }

  private static void impose(Table agreed, Table table) {
    table.asScripted.putAll(table.leaves());
    Map<String, ColumnType> scripted = Map.copyOf(table.columns);
    List<String> own = List.copyOf(table.columns.keySet());
    List<String> names = new ArrayList<>(agreed.columns.keySet());
    own.stream()
        .filter(name -> !agreed.columns.containsKey(name))
        .forEach(added -> names.add(Math.min(own.indexOf(added), names.size()), added));
    table.columns.clear();
    for (String name : names) {
      table.columns.put(
          name, Objects.requireNonNullElse(agreed.columns.get(name), scripted.get(name)));
    }
    Map<String, List<Token>> written = new LinkedHashMap<>(table.definitions);
    table.definitions.clear();
    table.definitions.putAll(agreed.definitions);
    written.forEach(table.definitions::putIfAbsent);
    if (!agreed.primaryKey.isEmpty()) {
      table.primaryKey = agreed.primaryKey;
    }
    if (!agreed.rowtime.isEmpty()) {
      table.rowtime = agreed.rowtime;
      table.watermark = agreed.watermark;
      table.computed.putAll(agreed.computed);
    }
    if (Connector.isKafka(agreed.connector()) && Connector.isKafka(table.connector())) {
      table.metadata.putAll(agreed.metadata);
      table.options.keySet().removeIf(AgreedTables::isOfRecords);
      agreed.options.entrySet().stream()
          .filter(option -> isOfRecords(option.getKey()))
          .forEach(option -> table.options.put(option.getKey(), option.getValue()));
    }
  }
}
