package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.graph.Awaited.Entry;
import dev.tidemark.oracle.graph.TrueRecord.Total;
import dev.tidemark.oracle.ledger.WriteOrder;
import dev.tidemark.oracle.records.UpsertTopic;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Stretch;
import dev.tidemark.workload.Envelope;
import dev.tidemark.workload.Lineage;
import dev.tidemark.workload.StreamRows;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A reader of an upsert keeps each key's last row. So only the newest record of a key is owed, and
 * the last row must be that one's. A rolled-back history may have had events that the replay left
 * out, so a row that it made of those may be last too. Kafka's records are also held to the rules
 * of an {@link UpsertTopic}.
 */
final class UpsertOrder {
  /** A committed row. Its serial is that of its record, if it has one. */
  private record Write(
      long sequence,
      String text,
      long address,
      long serial,
      @Nullable Rows rolledBack,
      int index) {}

  /** One key's last write, and the newest record that has a row. */
  private static final class Slot {
    final int number;
    @Nullable Write last;
    @Nullable Entry newest;
    String newestText = "no row";

    /** Whether all of its records are totals of one window. */
    boolean oneWindow = true;

    Slot(int number) {
      this.number = number;
    }
  }

  private final List<String> key;
  private final OutputRow row;
  private final StreamRows fields;
  private final UpsertTopic topic;

  private final OutputFindings findings;
  private final boolean variesWithOrder;
  private final @Nullable StageSessions sessions;
  private final Map<String, Slot> slots = new LinkedHashMap<>();
  private final Long2ObjectOpenHashMap<Entry> owedByKey = new Long2ObjectOpenHashMap<>();
  private final LongOpenHashSet offered = new LongOpenHashSet();

  /**
   * @param variesWithOrder whether the same events may rightly give other values in another history
   * @param ofSessions whether some of its records are sessions, whose parts the job must remove
   */
  UpsertOrder(
      List<String> key,
      boolean variesWithOrder,
      OutputRow row,
      OutputFindings findings,
      UpsertTopic topic,
      boolean ofSessions) {
    this.topic = topic;
    this.key = key;
    this.variesWithOrder = variesWithOrder;
    this.row = row;
    fields = Objects.requireNonNull(row.fields);
    this.findings = findings;
    sessions = ofSessions ? new StageSessions(key, fields, findings) : null;
  }

  void offered(Entry entry) {
    if (sessions != null) {
      sessions.offered(entry.record, entry.need);
    }
    if (entry.need.allowed()) {
      offered.add(entry.address);
    }
    long[] values = entry.record.values();
    if (values != null && entry.need == Need.OWED) {
      excuse(owedByKey.put(fields.keyOf(values), entry));
    }
  }

  private static void excuse(@Nullable Entry replaced) {
    if (replaced != null) {
      replaced.need = Need.OPTIONAL;
    }
  }

  /** Takes a committed record if it deletes a session's row. */
  boolean deletes(Rows rows, int index) {
    Envelope record = rows.envelope(index);
    if (sessions == null
        || record == null
        || !record.tombstone()
        || !topic.isReadByKey(rows, record)) {
      return false;
    }
    topic.free(
        record,
        message -> findings.ofRecord(rows, message, UpsertTopic.describe("a tombstone", record)));
    sessions.deleted(record, rows.sequence(index));

    return true;
  }

  /** The row in hand is that of a record, of any history. */
  void explained(TrueRecord record) {
    if (sessions != null) {
      sessions.explained(fields.actual().toString(), record);
    }
  }

  /** The row in hand was committed. */
  void written(Rows rows, int index) {
    Map<String, Object> actual = fields.actual();
    Slot slot = slotOf(actual);
    if (rows.isUnordered()) {
      topic.liesInATable();
    }
    Envelope record = rows.envelope(index);
    if (record != null) {
      topic.add(
          new UpsertTopic.Identity(slot.number, 0, 0),
          actual.hashCode(),
          record,
          message -> findings.ofRecord(rows, message, UpsertTopic.describe(actual, record)));
      if (sessions != null && topic.isReadByKey(rows, record)) {
        sessions.written(actual.toString(), record, rows.sequence(index));
      }
    }
    if (slot.last == null || rows.sequence(index) > slot.last.sequence) {
      slot.last = writeOf(rows, index, actual, -1);
    }
  }

  private Write writeOf(Rows rows, int index, Map<String, Object> actual, long serial) {
    boolean survived = rows.stretch().fate() == Stretch.Fate.SURVIVED;
    return new Write(
        rows.sequence(index),
        actual.toString(),
        row.address(rows, index),
        serial,
        survived ? null : rows,
        index);
  }

  /** It is that of a record. Records are numbered in the order in which they were made. */
  void matched(Rows rows, int index, Entry entry) {
    explained(entry.record);
    Envelope record = rows.envelope(index);
    if (sessions != null && record != null) {
      sessions.matched(rows, record, entry);
    }
    Map<String, Object> actual = fields.actual();
    Slot slot = slotOf(actual);
    if (slot.last != null && rows.sequence(index) == slot.last.sequence) {
      slot.last = writeOf(rows, index, actual, entry.serial);
    }
    Total total = entry.record.total();
    Total before = slot.newest == null ? total : slot.newest.record.total();
    slot.oneWindow &= total != null && before != null && total.id() == before.id();
    if (slot.newest == null || entry.serial > slot.newest.serial) {
      slot.newest = entry;
      slot.newestText = actual.toString();
    }
    long[] values = entry.record.values();
    Entry owed = values == null ? null : owedByKey.get(fields.keyOf(values));
    excuse(owed != null && owed.serial < entry.serial ? owed : null);
  }

  private Slot slotOf(Map<String, Object> actual) {
    return slots.computeIfAbsent(
        key.stream().map(actual::get).toList().toString(), first -> new Slot(slots.size()));
  }

  /**
   * @param leftOut whether the surviving history left out any event, or had one late
   */
  void finish(boolean leftOut) {
    slots.forEach((name, slot) -> finish(name, slot, Objects.requireNonNull(slot.last), leftOut));
    if (sessions != null) {
      sessions.finish();
    }
  }

  private void finish(String name, Slot slot, Write last, boolean leftOut) {
    Entry newest = slot.newest;
    if (last.text.equals(slot.newestText) || (newest != null && last.serial == newest.serial)) {
      return;
    }
    Rows rolledBack = last.rolledBack;
    if (rolledBack == null || last.serial >= 0) {
      if (newest != null) {
        findings.overwritten(WriteOrder.OLDER_TOTAL, name, slot.newestText, last.text);
      }
      return;
    }
    row.read(rolledBack, last.index);
    boolean ofItsOwnHistory = leftOut && !rolledBack.committedAfterRestart();
    if (newest == null ? leftOut : standsFor(newest, last)) {
      return;
    }
    if (newest != null && leftOut && !offered.contains(last.address)) {
      if (row.hasLineage() && slot.oneWindow) {
        if (Lineage.count(last.address) > Lineage.count(newest.record.lineage())) {
          return;
        }
      } else {
        if (!ofItsOwnHistory) {
          findings.cannotTell(
              name, row.hasLineage() ? "as a zombie wrote it of other events," : "without lineage");
        }
        return;
      }
    }
    findings.overwritten(
        "A key's last row is not that of its newest record, and was written in a history that was rolled back.",
        name,
        slot.newestText,
        last.text);
  }

  /** Whether the rolled-back row in hand is as good as the newest record's. */
  private boolean standsFor(Entry newest, Write last) {
    return row.agrees(newest.record)
        || (row.hasLineage() && variesWithOrder && last.address == newest.address);
  }
}
