package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.oracle.model.ByLineage;
import dev.tidemark.taps.Invariant;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records that an operator has yet to take or to emit, by lineage. Nearly all go on within
 * moments, so they stay the objects that they are. Those that outlast a checkpoint, or are too
 * many, are put down as {@link Awaited} rows, which spill.
 */
final class InFlight {
  private static final int MOST_AT_HAND = 1 << 15;

  /** A record with its {@link Expected} terms, and what {@link Awaited#put} takes. */
  static final class Waiting {
    final TrueRecord record;
    final Need need;
    final String stage;
    final int note;
    final long due;
    final long rank;
    private final int epoch;
    private final long serial;

    /** The one with the same lineage that was made next. */
    @Nullable Waiting next;

    private Waiting(
        TrueRecord record, Need need, Expected terms, String stage, int note, long serial) {
      this.record = record;
      this.need = need;
      this.stage = stage;
      this.note = note;
      this.serial = serial;
      due = need.hasADeadline() ? terms.due : Expected.NEVER_DUE;
      rank = terms.rank;
      epoch = terms.epoch;
    }
  }

  final RecordColumns columns;
  private final ByLineage<Waiting> atHand;

  /** The one that was added last, and is not yet at hand. A chained operator takes it at once. */
  private @Nullable Waiting newest;

  private int size;
  private final int mostAtHand;
  private final RecordsAhead ahead;
  private final Awaited rows;
  private final Entries entries;
  private final Expected cursor = new Expected();

  InFlight(RecordColumns columns, Wiring wiring) {
    this.columns = columns;
    ahead = wiring.ahead;
    atHand = new ByLineage<>(wiring.inputs, !columns.hasTotals());
    mostAtHand = Math.min(MOST_AT_HAND, wiring.spill.recentRows);
    rows = new Awaited(columns, wiring.spill);
    entries = rows.entries;
  }

  void add(TrueRecord record, Need need, Expected terms, String stage, int note) {
    shelveNewest();
    if (atHand.size() >= mostAtHand) {
      putDown();
    }
    size++;
    newest = new Waiting(record, need, terms, stage, note, entries.nextSerial());
  }

  private void shelveNewest() {
    Waiting added = newest;
    newest = null;
    Waiting earlier = added == null ? null : atHand.swap(added.record.lineage(), added);
    if (earlier != null) {
      lastAfter(earlier).next = added;
      atHand.swap(earlier.record.lineage(), earlier);
    }
  }

  private static Waiting lastAfter(Waiting first) {
    Waiting last = first;
    while (last.next != null) {
      last = last.next;
    }
    return last;
  }

  /** Takes all that have a lineage, and gives the first. {@link #keepAllBut} returns the others. */
  @Nullable Waiting take(long lineage) {
    Waiting newer = atHand.size() == 0 ? null : atHand.swap(lineage, null);
    if (newest != null && newest.record.lineage() == lineage) {
      if (newer == null) {
        newer = newest;
      } else {
        lastAfter(newer).next = newest;
      }
      newest = null;
    }
    int entry = entries.first(lineage);
    return entry == Entries.NONE ? newer : pickUp(entry, newer);
  }

  private Waiting pickUp(int firstEntry, @Nullable Waiting newer) {
    long lineage = entries.address(firstEntry);
    Waiting first = read(firstEntry);
    Waiting last = first;
    entries.remove(firstEntry);
    for (int entry = entries.first(lineage);
        entry != Entries.NONE;
        entry = entries.first(lineage)) {
      last.next = read(entry);
      last = last.next;
      entries.remove(entry);
    }
    last.next = newer;
    return first;
  }

  private Waiting read(int entry) {
    return new Waiting(
        rows.record(entry),
        entries.need(entry),
        entries.terms(entry),
        rows.stage(entry),
        rows.note(entry),
        entries.serial(entry));
  }

  void keepAllBut(Waiting first, Waiting chosen) {
    size--;
    for (Waiting each = first; each.next != null; each = each.next) {
      if (each.next.equals(chosen)) {
        each.next = chosen.next;
        break;
      }
    }
    Waiting rest = first.equals(chosen) ? first.next : first;
    if (rest != null) {
      atHand.swap(rest.record.lineage(), rest);
    }
  }

  /** Valid until the next call. */
  Expected termsOf(Waiting waiting) {
    cursor.of(waiting.record.time(), waiting.due, waiting.epoch).rank = waiting.rank;
    return cursor;
  }

  /** A guess, for the cache, at the key of the record with a lineage. */
  long likelyKey(long lineage, int[] places) {
    Waiting waiting = atHand.get(lineage);
    long[] values = waiting == null ? null : waiting.record.values();
    return values == null ? 0 : Keys.of(values, places);
  }

  /** Says that a record will be added or taken. */
  void foresee(long lineage) {
    atHand.fetch(lineage);
  }

  /** The same once that is fetched, for one that will be taken. */
  void foreseeTaking(long lineage) {
    ahead.add(atHand, lineage);
    entries.foresee(lineage);
  }

  private void putDown() {
    shelveNewest();
    atHand.drain(
        first -> {
          for (Waiting each = first; each != null; each = each.next) {
            int entry = entries.add(each.record.lineage(), each.need, termsOf(each), each.serial);
            rows.put(entry, each.record, each.stage, each.note);
          }
        });
    Invariant.check(entries.size() == size, "a record waits until it is taken", size);
  }

  /** As {@link Entries#beginEpoch}. */
  void beginEpoch(int forgetBefore) {
    putDown();
    entries.beginEpoch(forgetBefore);
    size = entries.size();
  }

  boolean hasForgotten(long lineage) {
    return entries.hasForgotten(lineage);
  }

  /** In the order in which they were made. */
  Iterable<Waiting> owed() {
    putDown();
    return () -> IntStream.of(entries.owed()).mapToObj(this::read).iterator();
  }
}
