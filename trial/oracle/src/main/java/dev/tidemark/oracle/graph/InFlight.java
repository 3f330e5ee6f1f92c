package dev.tidemark.oracle.graph;

import dev.tidemark.oracle.ledger.Entries;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.Need;
import dev.tidemark.taps.Invariant;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records that an operator has yet to take or to emit, by lineage. Nearly all go on within
 * moments, so they stay the objects that they are. Those that outlast a checkpoint, or are too
 * many, are put down as {@link Awaited} rows, which spill.
 */
final class InFlight {
  /** A record with its {@link Expected} terms, and what {@link Awaited#put} takes. */
  static final class Waiting {
    final InFlight owner;
    final long lineage;
    final TrueRecord record;
    final Need need;
    final String stage;
    final int note;
    final long due;
    final long rank;
    final long serial;
    private final int epoch;

    /** The one with the same lineage that was made next. */
    @Nullable Waiting next;

    /** The next in its bucket of the {@link RecordsAtHand}. */
    @Nullable Waiting below;

    private Waiting(
        InFlight owner,
        TrueRecord record,
        Need need,
        Expected terms,
        String stage,
        int note,
        long serial) {
      this.owner = owner;
      this.record = record;
      this.need = need;
      this.stage = stage;
      this.note = note;
      this.serial = serial;
      lineage = record.lineage();
      due = need.hasADeadline() ? terms.due : Expected.NEVER_DUE;
      rank = terms.rank;
      epoch = terms.epoch;
    }

    @SuppressWarnings("ReferenceEquality")
    boolean is(InFlight someones, long wanted) {
      return lineage == wanted && owner == someones;
    }

    Waiting last() {
      Waiting last = this;
      while (last.next != null) {
        last = last.next;
      }
      return last;
    }
  }

  final RecordColumns columns;
  private final RecordsAtHand atHand;
  private final Awaited rows;
  private final Entries entries;
  private final Expected cursor = new Expected();

  /** Those at hand and those that were put down. */
  private int size;

  InFlight(RecordColumns columns, Wiring wiring) {
    this.columns = columns;
    atHand = wiring.atHand;
    rows = new Awaited(columns, wiring.spill);
    entries = rows.entries;
  }

  void add(TrueRecord record, Need need, Expected terms, String stage, int note) {
    atHand.makeRoom();
    size++;
    atHand.add(new Waiting(this, record, need, terms, stage, note, entries.nextSerial()));
  }

  /** Takes all that have a lineage, and gives the first. {@link #keepAllBut} returns the others. */
  @Nullable Waiting take(long lineage) {
    Waiting newer = atHand.take(this, lineage);
    int entry = entries.size() == 0 ? Entries.NONE : entries.first(lineage);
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
        this,
        rows.record(entry),
        entries.need(entry),
        entries.terms(entry),
        rows.stage(entry),
        rows.note(entry),
        entries.serial(entry));
  }

  void keepAllBut(Waiting first, Waiting chosen) {
    size--;
    if (first.next != null) {
      keepOthers(first, chosen);
    }
  }

  private void keepOthers(Waiting first, Waiting chosen) {
    for (Waiting each = first; each.next != null; each = each.next) {
      if (each.next.equals(chosen)) {
        each.next = chosen.next;
        break;
      }
    }
    Waiting rest = first.equals(chosen) ? first.next : first;
    if (rest != null) {
      atHand.add(rest);
    }
  }

  /** Valid until the next call. */
  Expected termsOf(Waiting waiting) {
    cursor.of(waiting.record.time(), waiting.due, waiting.epoch).rank = waiting.rank;
    return cursor;
  }

  /** Says that a record will be taken, as a hint for the cache. */
  void foresee(long lineage) {
    entries.foresee(lineage);
  }

  /** Keeps as rows a record that was at hand, and those that follow it. */
  void putDown(Waiting first) {
    for (Waiting each = first; each != null; each = each.next) {
      int entry = entries.add(each.lineage, each.need, termsOf(each), each.serial);
      rows.put(entry, each.record, each.stage, each.note);
    }
  }

  private void putDownAll() {
    if (entries.size() < size) {
      atHand.putDown(this::equals);
    }
    Invariant.check(entries.size() == size, "a record waits until it is taken", size);
  }

  /** As {@link Entries#beginEpoch}. */
  void beginEpoch(int forgetBefore) {
    putDownAll();
    entries.beginEpoch(forgetBefore);
    size = entries.size();
  }

  boolean hasForgotten(long lineage) {
    return entries.hasForgotten(lineage);
  }

  /** In the order in which they were made. */
  Iterable<Waiting> owed() {
    putDownAll();
    return () -> IntStream.of(entries.owed()).mapToObj(this::read).iterator();
  }
}
