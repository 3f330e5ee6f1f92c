package dev.tidemark.flink.jdbc.tables;

import dev.tidemark.sim.spi.TaskHost;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.workload.rows.Envelope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the tables' rows, so that the oracle learns which of them each write has replaced. Rows
 * that are equal in every column cannot be told apart, and need not be once they are committed.
 */
final class TableRows {
  @SuppressWarnings("ArrayRecordComponent") // It compares the elements.
  private record Content(Table table, @Nullable Object[] row) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Content that
          && table == that.table
          && Arrays.deepEquals(row, that.row);
    }

    @Override
    public int hashCode() {
      return Arrays.deepHashCode(row);
    }
  }

  private record Key(Table table, Table.Key index, List<@Nullable Object> values) {}

  /** A row, and the transaction that wrote it last, unless that committed at once. */
  private record Stored(long number, @Nullable String transaction) {}

  private final Map<String, Contract.Output> outputs;

  /** Only for outputs whose rows may repeat. */
  private final Map<Key, @Nullable Object[]> byKey = new HashMap<>();

  private final Map<Content, List<Stored>> stored = new HashMap<>();
  private final Set<String> unended = new HashSet<>();

  /** The number that a deleted row gets back in a rollback. */
  private final Map<Change, Long> deleted = new HashMap<>();

  private long inserts;

  /** The outputs in which a row that meets another is shown as a new one. */
  Set<String> shownInFull = Set.of();

  TableRows(Map<String, Contract.Output> outputs) {
    this.outputs = outputs;
  }

  /**
   * Whether an update has kept the row that was there in place of its own, as a fence in a CASE
   * does. That is no write. A repeat of the very same values is one.
   */
  boolean isDeclined(Change change, Effect effect, TaskHost writer) {
    Contract.Output terms = outputs.get(change.table().output);
    Map<String, String> formulas = terms == null ? Map.of() : terms.fields();
    return change.isIdle()
        && (writer.rolledBack()
            || effect.proposed().stream()
                .anyMatch(row -> change.table().differs(row, change.after(), formulas)));
  }

  /**
   * The rows that an insert has met and left alone, though they are its own in all that is checked.
   * Each counts as written again, as it would under an update that changes nothing.
   */
  List<Change> repeats(Effect effect, TaskHost writer) {
    Table table = effect.table();
    Contract.Output terms = outputs.get(table.output);
    List<Change> repeats = new ArrayList<>();
    if (terms != null && !writer.rolledBack() && effect.changes().isEmpty()) {
      for (@Nullable Object[] row : effect.proposed()) {
        keys(table, row).stream()
            .map(byKey::get)
            .filter(
                met ->
                    met != null
                        && (shownInFull.contains(table.output)
                            || !table.differs(row, met, terms.fields())))
            .findFirst()
            .ifPresent(met -> repeats.add(new Change(table, met, met, false)));
      }
    }
    return repeats;
  }

  boolean mayRepeat(Table table) {
    Contract.Output terms = outputs.get(table.output);
    return shownInFull.contains(table.output)
        || (terms != null && terms.guarantee() == Contract.Guarantee.AT_LEAST_ONCE);
  }

  private List<Key> keys(Table table, @Nullable Object[] row) {
    List<Key> keys = new ArrayList<>();
    if (mayRepeat(table)) {
      for (Table.Key index : table.keys) {
        List<@Nullable Object> values = index.of(row);
        if (values != null) {
          keys.add(new Key(table, index, values));
        }
      }
    }
    return keys;
  }

  /** Returns the row's envelope, unless its output is unchecked. */
  @Nullable Envelope changed(Change change, @Nullable Transaction writer) {
    if (writer != null) {
      unended.add(writer.name);
    }
    Table table = change.table();
    @Nullable Object[] before = change.before();
    Long old = before == null ? null : take(table, before, writer);
    long number = old == null || shownInFull.contains(table.output) ? ++inserts : old;
    if (change.deletes()) {
      deleted.put(change, number);
    } else {
      put(table, change.after(), new Stored(number, writer == null ? null : writer.name));
    }

    Contract.Output terms = outputs.get(table.output);
    return terms == null || terms.holds() == Contract.Holds.UNCHECKED
        ? null
        : Envelope.ofTableRow(number, change.deletes());
  }

  void undone(Change change, Transaction writer) {
    Long row =
        change.deletes() ? deleted.remove(change) : take(change.table(), change.after(), writer);
    if (row != null && change.before() != null) {
      put(change.table(), change.before(), new Stored(row, writer.name));
    }
  }

  void ended(Transaction writer) {
    unended.remove(writer.name);
  }

  private void put(Table table, @Nullable Object[] values, Stored row) {
    stored.computeIfAbsent(new Content(table, values), first -> new ArrayList<>(1)).add(row);
    keys(table, values).forEach(key -> byKey.put(key, values));
  }

  /**
   * Of equal rows, the writer's own newest, or else the oldest that is committed. Null for a row
   * that the table's definition has inserted.
   */
  private @Nullable Long take(
      Table table, @Nullable Object[] values, @Nullable Transaction writer) {
    keys(table, values).forEach(byKey::remove);
    Content content = new Content(table, values);
    List<Stored> alike = stored.get(content);
    if (alike == null) {
      return null;
    }
    if (alike.size() == 1) {
      stored.remove(content);
    }
    int chosen = -1;
    for (int at = 0; at < alike.size(); at++) {
      String owner = alike.get(at).transaction;
      if ((writer != null && writer.name.equals(owner))
          || (chosen < 0 && !unended.contains(owner))) {
        chosen = at;
      }
    }
    return alike.remove(Math.max(0, chosen)).number;
  }
}
