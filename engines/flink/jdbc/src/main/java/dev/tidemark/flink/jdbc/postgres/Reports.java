package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.flink.jdbc.tables.Change;
import dev.tidemark.flink.jdbc.tables.Effect;
import dev.tidemark.flink.jdbc.tables.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Puts together what the triggers report of one execution. They report each row as it is proposed,
 * and the changed rows only at the statement's end.
 */
final class Reports {
  private record RowText(Table table, String json) {}

  private static final class NewRow {
    final @Nullable Object[] values;
    final Queue<Effect> proposers = new ArrayDeque<>(2);

    NewRow(@Nullable Object[] values) {
      this.values = values;
    }
  }

  private static final String STATE = "TM001";

  /** The server's number for the transaction, or 0. It differs from one execution to the next. */
  int transactionId;

  private final List<WatchedTable> tables;
  private final boolean upserts;
  private final List<Effect> effects = new ArrayList<>();
  private final List<Effect> changed = new ArrayList<>();
  private final Map<RowText, NewRow> newRows = new HashMap<>();

  /** The proposal that an upsert's update would belong to. */
  private @Nullable Effect lastInsert;

  Reports(List<WatchedTable> tables, boolean upserts) {
    this.tables = tables;
    this.upserts = upserts;
  }

  static boolean isOne(Message message) {
    return message.type == 'N' && message.field('C').equals(STATE);
  }

  void add(Message notice) {
    WatchedTable watched = tables.get(Integer.parseInt(notice.field('t')));
    Table table = watched.table();
    transactionId = (int) Long.parseLong(notice.field('c'));
    switch (notice.field('M')) {
      case "BEFORE INSERT" -> lastInsert = propose(begin(table), newRow(watched, notice));
      case "BEFORE UPDATE" -> {
        Effect met = lastInsert;
        propose(
            upserts && met != null && met.table() == table ? met : begin(table),
            newRow(watched, notice));
        lastInsert = null;
      }
      case "AFTER INSERT" -> write(table, null, newRow(watched, notice));
      case "AFTER UPDATE" -> write(table, watched.row(notice.field('H')), newRow(watched, notice));
      default -> {
        @Nullable Object[] gone = watched.row(notice.field('H'));
        change(begin(table), new Change(table, gone, gone, true));
      }
    }
  }

  /** An upsert reports one row up to three times, and it is read once. */
  private NewRow newRow(WatchedTable watched, Message notice) {
    return newRows.computeIfAbsent(
        new RowText(watched.table(), notice.field('D')),
        text -> new NewRow(watched.row(text.json)));
  }

  /** Changes keep their order, since one may be of the row that an earlier one made. */
  List<Effect> effects() {
    List<Effect> all = new ArrayList<>(changed);
    for (Effect effect : effects) {
      if (effect.changes().isEmpty()) {
        all.add(effect);
      }
    }
    return all;
  }

  private Effect begin(Table table) {
    effects.add(new Effect(table));
    return effects.get(effects.size() - 1);
  }

  private static Effect propose(Effect effect, NewRow row) {
    effect.proposed().add(row.values);
    row.proposers.add(effect);
    return effect;
  }

  private void write(Table table, @Nullable Object @Nullable [] before, NewRow after) {
    Effect effect = after.proposers.poll();
    while (effect != null && !effect.changes().isEmpty()) {
      effect = after.proposers.poll();
    }
    change(effect == null ? begin(table) : effect, new Change(table, before, after.values, false));
  }

  private void change(Effect effect, Change change) {
    effect.changes().add(change);
    changed.add(effect);
  }
}
