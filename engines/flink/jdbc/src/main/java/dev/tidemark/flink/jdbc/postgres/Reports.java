package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.flink.jdbc.tables.Change;
import dev.tidemark.flink.jdbc.tables.Effect;
import dev.tidemark.flink.jdbc.tables.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonParser;
import org.jspecify.annotations.Nullable;

/**
 * Puts together what the triggers report of one execution. They report each row as it is proposed,
 * and the changed rows only at the statement's end.
 */
final class Reports {
  private static final String STATE = "TM001";

  /** The server's number for the transaction, or 0. It differs from one execution to the next. */
  int transactionId;

  private final List<WatchedTable> tables;
  private final boolean upserts;
  private final List<Effect> effects = new ArrayList<>();
  private final List<Effect> changed = new ArrayList<>();
  private final Map<String, Queue<Effect>> proposals = new HashMap<>();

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
    String text = notice.field('M');
    try (JsonParser json = WatchedTable.JSON.createParser(text)) {
      json.nextToken();
      WatchedTable watched = tables.get(json.nextIntValue(0));
      String event = json.nextTextValue();
      transactionId = (int) json.nextLongValue(0);
      @Nullable Object[] before = watched.row(json, text);
      String values =
          watched.table().output + text.substring((int) json.currentLocation().getCharOffset());
      @Nullable Object[] after = watched.row(json, text);
      Table table = watched.table();
      switch (event) {
        case "BEFORE INSERT" -> lastInsert = propose(begin(table), after, values);
        case "BEFORE UPDATE" -> {
          Effect met = lastInsert;
          propose(
              upserts && met != null && met.table() == table ? met : begin(table), after, values);
          lastInsert = null;
        }
        case "AFTER INSERT" -> change(new Change(table, null, after, false), values);
        case "AFTER UPDATE" -> change(new Change(table, before, after, false), values);
        default -> change(new Change(table, before, before, true), values);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Changes keep their order, since one may be of the row that an earlier one made. */
  List<Effect> effects() {
    return Stream.concat(
            changed.stream(), effects.stream().filter(each -> each.changes().isEmpty()))
        .toList();
  }

  private Effect begin(Table table) {
    effects.add(new Effect(table));
    return effects.get(effects.size() - 1);
  }

  private Effect propose(Effect effect, @Nullable Object[] row, String values) {
    effect.proposed().add(row);
    like(values).add(effect);
    return effect;
  }

  private void change(Change change, String values) {
    Effect effect = like(values).poll();
    while (effect != null && !effect.changes().isEmpty()) {
      effect = like(values).poll();
    }
    if (effect == null) {
      effect = begin(change.table());
    }
    effect.changes().add(change);
    changed.add(effect);
  }

  private Queue<Effect> like(String values) {
    return proposals.computeIfAbsent(values, first -> new ArrayDeque<>(1));
  }
}
