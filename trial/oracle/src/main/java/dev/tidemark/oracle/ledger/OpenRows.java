package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.taps.Invariant;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Stretch;
import dev.tidemark.verdict.FindingKind;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * Pairs one output's committed rows with its {@link Entries}, for a contract that predicts as the
 * trial runs. Each entry that is owed gets a row with its address and its values, and every row is
 * that of an entry. {@link Counts} says what else is allowed.
 */
public final class OpenRows implements RowCheck {
  public final Entries entries;
  private final Account account;
  private final Counts counts;
  private final Predictions predictions;
  private final boolean takesAnything;
  private final Recent written = new Recent();

  /** By their addresses, the transactions of surviving rows that were never committed. */
  private final Long2ObjectLinkedOpenHashMap<String> stranded =
      new Long2ObjectLinkedOpenHashMap<>();

  /**
   * @param takesAnything whether rows may come that the contract does not predict
   */
  public OpenRows(
      Account account, Predictions predictions, boolean takesAnything, Entries entries) {
    this.account = account;
    this.predictions = predictions;
    this.takesAnything = takesAnything;
    counts = account.counts;
    this.entries = entries;
  }

  /** Returns the row's entry. */
  public int expect(long address, Need need, Expected terms) {
    account.deadline.expects(terms.time);
    return entries.add(address, need, terms, entries.nextSerial());
  }

  @Override
  public long prepare(Rows rows, int from, int to) {
    return predictions.prepare(rows, from, to);
  }

  @Override
  public boolean match(Rows rows, int index) {
    if (!predictions.read(rows, index)) {
      account.report(
          FindingKind.MALFORMED_OUTPUT,
          () ->
              new Evidence("A row cannot be read: " + predictions.problem())
                  .at(rows.committedAtMillis())
                  .transaction(rows.transaction()));
      return true;
    }
    long address = predictions.address(rows, index);
    boolean survived = rows.stretch().fate() == Stretch.Fate.SURVIVED;
    int entry = agreeing(entries.first(address), rows);
    if (entry != Entries.NONE) {
      pay(entry, rows, index, survived);
      return true;
    }
    if (survived
        && entries.hasForgotten(address)
        && !written.contains(predictions.fingerprint(rows, index))) {
      predictions.forgotTooSoon();
    }
    return survived && matchOtherwise(entries.first(address), rows, index);
  }

  /** Of the entries that the row could be, one that is owed comes first. */
  private int agreeing(int first, Rows rows) {
    int optional = Entries.NONE;
    for (int entry = first; entry != Entries.NONE; entry = entries.next(entry)) {
      if (entries.need(entry).allowed() && predictions.agrees(entry, rows)) {
        if (entries.need(entry) == Need.OWED) {
          return entry;
        }
        optional = optional == Entries.NONE ? entry : optional;
      }
    }
    return optional;
  }

  /** Where rows may repeat, the replay writes its own beside one from a rolled-back history. */
  private void pay(int entry, Rows rows, int index, boolean survived) {
    Invariant.check(
        entries.need(entry).allowed(), "no row pays for what must not come", account.name);
    Expected terms = entries.terms(entry);
    predictions.matched(entry, terms, rows, index);
    if ((account.ordersKeys() || terms.window != Expected.UNORDERED) && hasTwin(entry, rows)) {
      terms.unordered();
    }
    if (entries.need(entry) == Need.CHOSEN && hasTwin(entry, rows)) {
      // The row may be the later one's.
      terms.due = Expected.NEVER_DUE;
    }
    account.paid(terms, account.write(rows, index));
    if (survived || !counts.allowsRepeats()) {
      entries.remove(entry);
      written.add(predictions.fingerprint(rows, index));
    } else {
      entries.excuse(entry);
    }
  }

  private boolean hasTwin(int entry, Rows rows) {
    int first = entries.first(entries.address(entry));
    for (int other = first; other != Entries.NONE; other = entries.next(other)) {
      if (other != entry && entries.need(other).allowed() && predictions.agrees(other, rows)) {
        entries.markTwin(other);
        entries.markTwin(entry);
      }
    }
    return entries.hasTwin(entry);
  }

  private boolean matchOtherwise(int first, Rows rows, int index) {
    long fingerprint = predictions.fingerprint(rows, index);
    if (takesAnything) {
      written.add(fingerprint);
    } else if (written.contains(fingerprint)) {
      counts.repeated(() -> predictions.about(rows, index, Counts.TWICE));
    } else if (first != Entries.NONE && predictions.addressesTell()) {
      int entry = nearest(first);
      written.add(fingerprint);
      if (entries.need(entry) != Need.REPEATED || !counts.allowsRepeats()) {
        predictions.reportMismatch(entry, rows, index);
      }
      entries.remove(entry);
    } else {
      return false;
    }
    return true;
  }

  /** An event is in several sliding windows, so several entries may have the row's lineage. */
  private int nearest(int first) {
    int nearest = first;
    for (int entry = entries.next(first); entry != Entries.NONE; entry = entries.next(entry)) {
      if (entries.need(entry).allowed()
          && (!entries.need(nearest).allowed()
              || predictions.distance(entry) < predictions.distance(nearest))) {
        nearest = entry;
      }
    }
    return nearest;
  }

  @Override
  public void reject(Rows rows, int index) {
    predictions.read(rows, index);
    predictions.reportStranger(rows, index);
  }

  @Override
  public void aheadOfItsCheckpoint(Rows rows, int index) {
    predictions.read(rows, index);
    account.report(
        FindingKind.EARLY_RESULT,
        () ->
            predictions.about(
                rows, index, "was committed with a checkpoint that does not cover it."));
  }

  @Override
  public void rejectRolledBack(Rows rows, int index) {
    if (!predictions.read(rows, index)) {
      return;
    }
    if (written.contains(predictions.fingerprint(rows, index))) {
      counts.repeated(() -> predictions.about(rows, index, Counts.TWICE));
    } else if (counts.rolledBack(() -> predictions.about(rows, index, Counts.ROLLED_BACK))
        && !takesAnything) {
      predictions.holdToItsHistory(rows, index);
    }
  }

  @Override
  public void stranded(Rows rows) {
    for (int index = 0; index < rows.size(); index++) {
      if (predictions.read(rows, index)) {
        stranded.put(
            takesAnything ? predictions.fingerprint(rows, index) : predictions.address(rows, index),
            rows.transaction());
      }
    }
  }

  /** Reports what is still owed. */
  public void finish() {
    for (int entry : entries.owed()) {
      predictions.reportMissing(entry, stranded.get(entries.address(entry)));
    }
    stranded.forEach(
        (fingerprint, transaction) -> {
          if (takesAnything && !written.contains(fingerprint)) {
            counts.missing(
                account.name, transaction, () -> new Evidence("A row " + Counts.STRANDED));
          }
        });
  }
}
