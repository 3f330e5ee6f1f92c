package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.checks.RowCheck;
import dev.tidemark.oracle.graph.Awaited.Entry;
import dev.tidemark.oracle.ledger.Account;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.records.UpsertTopic;
import dev.tidemark.spec.Contract;
import dev.tidemark.spec.Contract.Guarantee;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Stretch;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds one output to its stream and its guarantee. Each record that is owed has a committed row
 * with its lineage and its values, and every row is that of a record.
 *
 * <table>
 *   <caption>What else is allowed</caption>
 *   <tr><td>exactly-once<td>Nothing
 *   <tr><td>at-least-once<td>A row again, and {@link UndoneRecords}
 *   <tr><td>upsert<td>The same, and no row for a record that a later one replaces. See {@link
 *       UpsertOrder}
 * </table>
 */
final class StreamCheck implements RowCheck, Reader {
  private final Account account;
  private final StepInHand step;
  private final OutputRow row;
  private final OutputFindings findings;

  private final boolean exactlyOnce;
  private final boolean takesAnything;
  private final @Nullable UpsertOrder upserts;
  private final Awaited awaited = new Awaited();
  private final Recent written = new Recent();

  /** Whether a window may have several totals, and a row shows which it is. */
  private final boolean hasUpdates;

  final UndoneRecords undone;

  /** The transactions of surviving rows that were never committed. */
  private final Long2ObjectLinkedOpenHashMap<String> stranded =
      new Long2ObjectLinkedOpenHashMap<>();

  StreamCheck(
      Account account,
      Contract.Output output,
      @Nullable String stream,
      Wiring wiring,
      OutputRow row,
      OutputFindings findings,
      Supplier<UpsertTopic> topic,
      boolean ofSessions) {
    this.account = account;
    step = wiring.step;
    this.row = row;
    this.findings = findings;
    takesAnything = stream != null && wiring.graph.unchecked(stream);

    boolean updated =
        stream != null
            && output.holds() == Contract.Holds.RESULTS
            && wiring.graph.hasUpdates(stream);
    hasUpdates = updated && (row.hasLineage() || row.fields != null);
    exactlyOnce = output.guarantee() == Guarantee.EXACTLY_ONCE;
    upserts =
        output.key() == null || stream == null
            ? null
            : new UpsertOrder(
                output.key(),
                wiring.variesWithOrder(stream),
                row,
                findings,
                topic.get(),
                ofSessions);
    undone = new UndoneRecords(row, findings, upserts == null ? record -> {} : upserts::explained);
  }

  @Override
  public void offer(TrueRecord record, Need need, String stage) {
    Entry entry = awaited.add(row.addressOf(record), record, need, stage);
    step.predict(record, entry.terms);
    account.deadline.expects(record.time());
    if (upserts != null) {
      upserts.offered(entry);
    }
  }

  @Override
  public long prepare(Rows rows, int from, int to) {
    long deletes = 0;
    for (int index = from; upserts != null && index < to; index++) {
      if (upserts.deletes(rows, index)) {
        deletes |= 1L << (index - from);
      } else if (row.read(rows, index)) {
        upserts.written(rows, index);
      }
    }
    return deletes;
  }

  @Override
  public boolean match(Rows rows, int index) {
    if (!row.read(rows, index)) {
      findings.malformed(rows);
      return true;
    }
    boolean survived = rows.stretch().fate() == Stretch.Fate.SURVIVED;
    Entry first = awaited.first(row.address(rows, index));
    Entry entry = agreeing(first);
    if (first != null && entry != null) {
      account.paid(termsOf(first, entry), account.write(rows, index));
      pay(first, entry, rows, index, survived);
      return true;
    }
    if (survived
        && awaited.hasForgotten(row.address(rows, index))
        && !written.contains(row.fingerprint(rows, index))) {
      findings.forgotTooSoon();
    }
    return survived && matchOtherwise(rows, index, first);
  }

  /** The terms of the row in hand. If it could be another record too, its place is unknown. */
  private Expected termsOf(Entry first, Entry entry) {
    Expected terms = entry.terms;
    for (Entry other = first;
        other != null && (hasUpdates || account.ordersKeys());
        other = other.next) {
      if (other.serial != entry.serial && other.need.allowed() && row.agrees(other.record)) {
        other.hasTwin = true;
        entry.hasTwin = true;
      }
    }
    TrueRecord.Total total = entry.record.total();
    if (hasUpdates && total != null && total.firing().records == 1) {
      // A session that has grown is another window.
      terms.window = Keys.mix(Keys.mix(total.id(), total.start()), total.end());
      terms.update = total.firing().number;
    }
    terms.due = entry.need == Need.OWED ? terms.due : Expected.NEVER_DUE;
    return entry.hasTwin ? terms.unordered() : terms;
  }

  /** Of the records that the row in hand could be, one that is owed comes first. */
  private @Nullable Entry agreeing(@Nullable Entry first) {
    Entry optional = null;
    for (Entry entry = first; entry != null; entry = entry.next) {
      if (entry.need.allowed() && row.agrees(entry.record)) {
        if (entry.need == Need.OWED) {
          return entry;
        }
        optional = optional == null ? entry : optional;
      }
    }
    return optional;
  }

  /** Where rows may repeat, the replay writes its own beside one from a rolled-back history. */
  private void pay(Entry first, Entry entry, Rows rows, int index, boolean survived) {

    if (survived || exactlyOnce) {
      awaited.remove(first, entry);
      written.add(row.fingerprint(rows, index));
    } else {
      entry.need = Need.OPTIONAL;
    }
    if (upserts != null) {
      upserts.matched(rows, index, entry);
    }
  }

  private boolean matchOtherwise(Rows rows, int index, @Nullable Entry first) {
    long fingerprint = row.fingerprint(rows, index);
    if (takesAnything) {
      written.add(fingerprint);
    } else if (written.contains(fingerprint)) {
      if (exactlyOnce) {
        findings.writtenTwice(rows, index);
      }
    } else if (first != null) {
      Entry entry = nearest(first);
      awaited.remove(first, entry);
      written.add(fingerprint);
      if (entry.need.allowed()) {
        findings.wrongValues(rows, entry.record);
      } else if (entry.need == Need.FILTERED || exactlyOnce) {
        findings.unwanted(rows, entry);
      }
    } else {
      return false;
    }
    return true;
  }

  /** An event is in several sliding windows, so several records may have the row's lineage. */
  private Entry nearest(Entry first) {
    Entry nearest = first;
    for (Entry entry = first.next; entry != null; entry = entry.next) {
      if (entry.need.allowed()
          && (!nearest.need.allowed()
              || row.distance(entry.record) < row.distance(nearest.record))) {
        nearest = entry;
      }
    }
    return nearest;
  }

  @Override
  public void reject(Rows rows, int index) {
    row.read(rows, index);
    findings.stranger(rows, index);
  }

  @Override
  public void aheadOfItsCheckpoint(Rows rows, int index) {
    row.read(rows, index);
    findings.aheadOfItsCheckpoint(rows, index);
  }

  @Override
  public void rejectRolledBack(Rows rows, int index) {
    if (!row.read(rows, index)) {
      return;
    }
    boolean repeat = written.contains(row.fingerprint(rows, index));
    if (exactlyOnce && repeat) {
      findings.writtenTwice(rows, index);
    } else if (exactlyOnce) {
      findings.phantom(rows, index);
    } else if (!repeat && !takesAnything) {
      undone.add(rows, index);
    }
  }

  @Override
  public void stranded(Rows rows) {
    for (int index = 0; index < rows.size(); index++) {
      if (row.read(rows, index)) {
        stranded.put(
            takesAnything ? row.fingerprint(rows, index) : row.address(rows, index),
            rows.transaction());
      }
    }
  }

  void beginEpoch(int forgetBefore) {
    awaited.beginEpoch(forgetBefore);
  }

  /** As {@link UpsertOrder#finish}. */
  void finish(boolean leftOut) {
    for (Entry entry : awaited.owed()) {
      findings.missing(entry, stranded.get(entry.address));
    }
    if (takesAnything) {
      stranded.forEach(
          (fingerprint, transaction) -> {
            if (!written.contains(fingerprint)) {
              findings.stranded(transaction);
            }
          });
    }
    if (upserts != null) {
      upserts.finish(leftOut);
    }
  }
}
