package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.tables.Change;
import dev.tidemark.flink.jdbc.tables.Table;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.sql.SQLException;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A table's newest rows, committed or not. A row is known by its identity, and never changes. */
final class StoredTable {
  /** MySQL keeps all of a float, but sends a query only so much. */
  private static final MathContext SENT_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);

  /** A value of a unique key, which is also what a transaction locks. */
  record Entry(String table, Table.Key key, List<Object> values) {}

  final Definition definition;
  final Table table;
  long nextId;
  private final Set<@Nullable Object[]> rows = new LinkedHashSet<>();
  private final Map<Entry, @Nullable Object[]> byKey = new HashMap<>();

  StoredTable(Definition definition, String output, Collection<String> fields) {
    this.definition = definition;
    List<Table.Column> columns =
        definition.columns.stream().map(each -> new Table.Column(each.name, each.size)).toList();
    table = new Table(output, fields, definition.name, columns, definition.keys);
    table.showsFlagsAsNumbers =
        place -> Boolean.FALSE.equals(definition.columns.get(place).holdsFlags);
    table.sendsFloat = StoredTable::asSent;
    nextId = definition.firstId;
  }

  static float asSent(float held) {
    return new BigDecimal((double) held, SENT_DIGITS).floatValue();
  }

  Scope scope(Scope.Parameters parameters) {
    return new Scope(definition.name, definition.columns, parameters);
  }

  List<@Nullable Object[]> rows() {
    return new ArrayList<>(rows);
  }

  @Nullable Object @Nullable [] find(Entry entry) {
    return byKey.get(entry);
  }

  /** A key with a null in it meets no other row. */
  List<Entry> entriesOf(@Nullable Object[] row) {
    List<Entry> entries = new ArrayList<>();
    for (Table.Key key : definition.keys) {
      List<Object> values = new ArrayList<>();
      for (int place : key.columns()) {
        Column column = definition.columns.get(place);
        Object value = column.read(row[place]);
        if (value != null) {
          values.add(column.type().key(value));
        }
      }
      if (values.size() == key.columns().size()) {
        entries.add(new Entry(table.name, key, values));
      }
    }
    return entries;
  }

  void check(Term.Frame frame) throws SQLException {
    for (Map.Entry<String, Term> check : definition.checks.entrySet()) {
      if (Boolean.FALSE.equals(check.getValue().holds(frame))) {
        throw Errors.violates(check.getKey());
      }
    }
  }

  SQLException duplicate(Entry entry) {
    @Nullable Object[] row = Objects.requireNonNull(find(entry));
    List<String> values = entry.key.columns().stream().map(place -> spell(row[place])).toList();
    return Errors.duplicate(
        String.join("-", values), table.name + "." + definition.keyNames.get(entry.key));
  }

  private static String spell(@Nullable Object value) {
    if (value instanceof LocalDateTime time) {
      return time.format(DateTimeFormatter.ISO_LOCAL_DATE_TIME).replace('T', ' ');
    }
    return value instanceof Boolean flag ? (flag ? "1" : "0") : String.valueOf(value);
  }

  void apply(Change change) {
    replace(change.before(), change.deletes() ? null : change.after());
  }

  void undo(Change change) {
    replace(change.deletes() ? null : change.after(), change.before());
  }

  private void replace(@Nullable Object @Nullable [] old, @Nullable Object @Nullable [] row) {
    if (old != null) {
      rows.remove(old);
      entriesOf(old).forEach(byKey::remove);
    }
    if (row != null) {
      rows.add(row);
      entriesOf(row).forEach(entry -> byKey.put(entry, row));
    }
  }
}
