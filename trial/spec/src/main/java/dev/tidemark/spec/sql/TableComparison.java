package dev.tidemark.spec.sql;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds where a script's table is not the agreed one. Computed columns are the script's logic,
 * which a query checks, so only that of the event time counts here.
 */
final class TableComparison {
  private static final String NONE = "none";

  private final Table scripted;
  private final Table agreed;
  private final boolean isWritten;
  private final List<String> found = new ArrayList<>();

  private TableComparison(Table scripted, Table agreed, boolean isWritten) {
    this.scripted = scripted;
    this.agreed = agreed;
    this.isWritten = isWritten;
  }

  /** Each difference that is not known to be harmless, in words. */
  static List<String> of(Table scripted, Table agreed, boolean isWritten) {
    TableComparison both = new TableComparison(scripted, agreed, isWritten);
    both.options();
    both.columns();
    both.metadata();
    both.compare("PRIMARY KEY", table -> String.join(", ", table.primaryKey));
    both.compare("PARTITIONED BY", table -> String.join(", ", table.partitionKey));
    both.compare("the event time", TableComparison::eventTime);
    both.compare("WATERMARK", TableComparison::watermark);
    return both.found;
  }

  private void options() {
    Map<String, String> own = AgreedOptions.comparable(scripted);
    Map<String, String> right = AgreedOptions.comparable(agreed);
    // A file need not say where a database is.
    own.keySet().removeIf(key -> AgreedOptions.isAddress(key) && !right.containsKey(key));
    for (String place : List.of("topic", "table-name")) {
      if (!right.containsKey(place)) {
        own.remove(place, agreed.name);
      }
    }
    boolean alike = scripted.connector().equals(agreed.connector());
    for (String key : alike ? namesIn(own, right) : Set.of("connector")) {
      compare("'" + key + "'", quoted(own, key), quoted(right, key));
    }
  }

  private static String quoted(Map<String, String> options, String key) {
    return options.containsKey(key) ? Lookup.literal(options.get(key)) : "";
  }

  /** A reader may take a wider type, and may leave out columns where records name theirs. */
  private void columns() {
    boolean byName =
        AgreedOptions.comparable(agreed)
            .getOrDefault("format", "json")
            .matches(".*(json|avro-confluent|protobuf|parquet)");
    Map<String, ColumnType> own = scripted.leaves();
    Map<String, ColumnType> right = agreed.leaves();
    for (String column : namesIn(own, right)) {
      ColumnType type = own.get(column);
      ColumnType rightType = right.get(column);
      boolean readsEnough =
          type == null
              ? byName && !scripted.definitions.containsKey(column)
              : rightType != null
                  && storagesOf(column).allMatch(each -> Widening.in(each).allows(type, rightType));
      if (isWritten || !readsEnough) {
        compare("column " + column, table -> typeOf(column, table));
      }
    }
    if (!byName && own.keySet().equals(right.keySet())) {
      compare("the order of columns", table -> String.join(", ", table.leaves().keySet()));
    }
  }

  /** The formats that hold a column, or else the connector. */
  private Stream<String> storagesOf(String column) {
    Map<String, String> options = AgreedOptions.comparable(agreed);
    String value = options.getOrDefault("format", agreed.connector());
    return Keys.declared(agreed).contains(column.replaceFirst("\\..*", ""))
        ? Stream.of(value, options.getOrDefault("key.format", value))
        : Stream.of(value);
  }

  private static String typeOf(String column, Table table) {
    ColumnType type = table.leaves().get(column);
    return type == null ? "" : table.primaryKey.contains(column) ? type.bare() : type.spelled();
  }

  /** A reader may ask for more of it, or for less. */
  private void metadata() {
    for (String column : namesIn(scripted.metadata, agreed.metadata)) {
      if (isWritten
          || (scripted.definitions.containsKey(column) && agreed.definitions.containsKey(column))) {
        compare("metadata column " + column, table -> metadataOf(column, table));
      }
    }
  }

  private static String metadataOf(String column, Table table) {
    if (!table.metadata.containsKey(column)) {
      return "";
    }
    Cursor definition = new Cursor(table.definitions.getOrDefault(column, List.of()));
    definition.next();
    return "%s FROM '%s'%s"
        .formatted(
            ColumnType.read(definition).bare(),
            table.metadata.get(column),
            definition.rest().stream().anyMatch(token -> token.is("VIRTUAL")) ? " VIRTUAL" : "");
  }

  private static String eventTime(Table table) {
    List<Token> expression = table.computed.get(table.rowtime);
    return expression == null
        ? table.metadata.getOrDefault(table.rowtime, table.rowtime)
        : plainly(expression, table);
  }

  private static String watermark(Table table) {
    return EventTime.delayMillis(table).stream()
        .mapToObj(millis -> "a delay of " + millis + " ms")
        .findFirst()
        .orElseGet(() -> plainly(table.watermark, table));
  }

  /** The same whatever its spaces, its backticks and the case of its keywords. */
  private static String plainly(List<Token> expression, Table table) {
    List<String> names = List.of(String.join(".", table.leaves().keySet()).split("\\.", -1));
    List<String> words = new ArrayList<>();
    for (Token token : expression) {
      words.add(
          !token.isName()
              ? token.sql()
              : names.contains(token.text())
                  ? token.text()
                  : token.text().toUpperCase(Locale.ROOT));
    }
    return String.join(" ", words);
  }

  private static Set<String> namesIn(Map<String, ?> one, Map<String, ?> other) {
    Set<String> names = new LinkedHashSet<>(one.keySet());
    names.addAll(other.keySet());
    return names;
  }

  private void compare(String what, Function<Table, String> part) {
    compare(what, part.apply(scripted), part.apply(agreed));
  }

  private void compare(String what, String own, String right) {
    if (!own.equals(right)) {
      found.add(
          "for %s the script has %s, and contract.ddl has %s"
              .formatted(what, own.isEmpty() ? NONE : own, right.isEmpty() ? NONE : right));
    }
  }
}
