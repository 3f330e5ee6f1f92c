package dev.tidemark.spec.sql;

import static dev.tidemark.spec.sql.QueriedTable.quoted;

import dev.tidemark.spec.expression.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A job's source table as a query over an input's true fields. It follows each column to the field
 * that the input's records hold there. A column that it cannot follow is left out, so that SQL
 * which reads that column is refused.
 *
 * @param name the input's
 */
record OwnSource(Table table, String name, Recorded input) {
  private static final List<String> TIMES_OF_A_CHANGE =
      List.of("value.source.timestamp", Connector.TIME_OF_CHANGE);

  /** Whether the table reads as changes what the spec describes as plain events. */
  private boolean unwrapsDebezium() {
    return table.format().startsWith("debezium-") && !input.isChangelog();
  }

  /** The types that the table gives the input's fields. */
  List<Declared.Column> declared() {
    List<Declared.Column> columns = new ArrayList<>();
    table
        .leaves()
        .forEach(
            (column, type) ->
                valueIn(column)
                    .filter(
                        value ->
                            type.isTimestamp()
                                ? !value.field().equals(input.time())
                                : !value.isTime())
                    .ifPresent(value -> columns.add(Declared.Column.of(value.field(), type))));
    columns.add(new Declared.Column(input.time(), "TIMESTAMP", 3, 0));
    return columns;
  }

  /** A part of a WITH, under the table's name. */
  String definition() {
    List<String> read = new ArrayList<>();
    List<String> all = new ArrayList<>();
    for (String column : table.definitions.keySet()) {
      List<Token> formula = table.computed.get(column);
      if (formula == null) {
        for (var leaf : valuesOf(column)) {
          read.add(leaf.getValue() + " AS " + quoted(leaf.getKey()));
          all.add(quoted(leaf.getKey()));
        }
      } else if (!formula.get(0).is("PROCTIME")) {
        all.add(Token.spelled(formula) + " AS " + quoted(column));
      }
    }
    Recorded.Value kind = unwrapsDebezium() ? input.values().get("op") : null;
    String present = kind == null ? "" : " WHERE " + quoted(kind.field()) + " <> 'd'";
    return "%s AS (SELECT %s FROM (SELECT %s FROM %s%s))"
        .formatted(
            quoted(table.name),
            String.join(", ", all),
            String.join(", ", read),
            quoted(name),
            present);
  }

  /** Of a column that is not computed, or of each of its fields if it is a ROW. */
  private List<Map.Entry<String, String>> valuesOf(String column) {
    String metadata = table.metadata.get(column);
    if (metadata != null) {
      boolean isEventTime =
          TIMES_OF_A_CHANGE.contains(metadata)
              || (metadata.equals("timestamp") && input.stampsEventTime());
      return isEventTime ? List.of(Map.entry(column, quoted(input.time()))) : List.of();
    }
    return table.leaves().entrySet().stream()
        .filter(leaf -> leaf.getKey().equals(column) || leaf.getKey().startsWith(column + "."))
        .flatMap(
            leaf ->
                valueIn(leaf.getKey())
                    .map(value -> sqlOf(value, leaf.getValue()))
                    .map(sql -> Map.entry(leaf.getKey(), sql))
                    .stream())
        .toList();
  }

  private static String sqlOf(Recorded.Value written, ColumnType type) {
    String value = quoted(written.field());
    if (written.isTime()) {
      return switch (type.name()) {
        case "TIMESTAMP", "TIMESTAMP_LTZ" -> value;
        case "DATE" -> "CAST(" + value + " AS DATE)";
        default -> written.asWritten().formatted(value);
      };
    }
    Type.Kind kind = written.type().kind();
    boolean fits =
        switch (type.name()) {
          case "STRING" -> kind == Type.Kind.TEXT;
          case "DOUBLE", "FLOAT" -> kind == Type.Kind.FLOATING;
          case "DECIMAL" -> kind == Type.Kind.EXACT && written.type().scale() <= type.scale();
          default -> true;
        };
    if (type.name().equals("DATE")) {
      // Avro writes a date as a number of days.
      return "DATE_FROM_UNIX_DATE(CAST(" + value + " AS INT))";
    }
    return fits ? value : "CAST(" + value + " AS " + type.bare() + ")";
  }

  private Optional<Recorded.Value> valueIn(String column) {
    return Optional.ofNullable(input.values().get(unwrapsDebezium() ? "after." + column : column));
  }
}
