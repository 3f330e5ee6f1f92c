package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.model.KeyedRows;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.Invariant;
import dev.tidemark.taps.RowSpill;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Stretch;
import dev.tidemark.verdict.FindingKind;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * The rule of an upsert. A reader keeps each key's last row. So only a key's newest entry is owed,
 * and the last row must be the newest one's that has any. The contract says whether a row that only
 * a rolled-back history has may be last.
 */
public final class LastRows {
  /** What the rule asks of a contract. */
  public interface Keys {
    /** In words. */
    String keyOf(Rows rows, int index);

    /** Whether a rolled-back row that is no entry's may be the last of the key with that number. */
    boolean mayBeLast(int key, Rows rows, int index);
  }

  // What is kept of a key's last write. The same follows for the write of its newest entry.
  private static final int SEQUENCE = 0;
  private static final int LOOK = 1;
  private static final int SERIAL = 2;

  /** Its batch's number, above its index there. */
  private static final int ROW = 3;

  private static final int LAST = 1;
  private static final int NEWEST = 5;

  private static final long NO_ENTRY = -1;
  private static final int ENTRY_BITS = 28;

  private final Account account;
  private final Entries entries;
  private final KeyedRows keys;
  private final RowSpill aside;

  /** Each is set aside when the next comes. */
  private final List<Rows> batches = new ArrayList<>();

  private final IdentityHashMap<Rows, Integer> batchNumbers = new IdentityHashMap<>();

  /** By predicted key, the serial of its newest entry that is owed plus one, above that entry. */
  private final KeyedRows owed;

  public LastRows(Account account, Entries entries, Spill spill) {
    this.account = account;
    this.entries = entries;
    keys = new KeyedRows(1, NEWEST + ROW + 1, spill);
    owed = new KeyedRows(1, 2, spill);
    aside = spill.lastRows;
  }

  /** An entry is owed, and replaces those before it with that hash of their key. */
  public void replaces(long predictedKey, int entry) {
    int key = owed.findOrInsert(predictedKey);
    excuseBefore(key, entry);
    owed.set(key, 1, (entries.serial(entry) + 1) << ENTRY_BITS | entry);
  }

  private void excuseBefore(int predictedKey, int newer) {
    long serial = (owed.get(predictedKey, 1) >> ENTRY_BITS) - 1;
    int entry = (int) owed.get(predictedKey, 1) & ((1 << ENTRY_BITS) - 1);
    if (serial != NO_ENTRY && serial < entries.serial(newer) && entries.serial(entry) == serial) {
      entries.excuse(entry);
    }
  }

  /** Keys are numbered in the order in which rows show them. */
  public int numberOf(long writtenKey) {
    int key = keys.find(writtenKey);
    if (key == KeyedRows.NONE) {
      key = keys.insert(writtenKey);
      keys.set(key, LAST + SEQUENCE, -1);
      keys.set(key, NEWEST + SERIAL, NO_ENTRY);
    }
    return key;
  }

  /**
   * A row was committed, by any history.
   *
   * @param look a hash of its values
   */
  public void written(int key, long look, Rows rows, int index) {
    if (rows.sequence(index) > keys.get(key, LAST + SEQUENCE)) {
      keep(key, LAST, look, NO_ENTRY, rows, index);
    }
  }

  /** That row is an entry's. Returns whether it is the key's newest so far. */
  public boolean matched(int key, long look, int entry, Rows rows, int index) {
    Invariant.check(
        rows.sequence(index) <= keys.get(key, LAST + SEQUENCE),
        "a row is written before it is matched",
        key);
    long serial = entries.serial(entry);
    if (rows.sequence(index) == keys.get(key, LAST + SEQUENCE)) {
      keys.set(key, LAST + SERIAL, serial);
    }
    boolean newest = serial > keys.get(key, NEWEST + SERIAL);
    if (newest) {
      keep(key, NEWEST, look, serial, rows, index);
    }
    return newest;
  }

  /** An entry that need not have come has its row, so an older one with its key is owed no more. */
  public void overtook(long predictedKey, int entry) {
    int key = owed.find(predictedKey);
    if (key != KeyedRows.NONE) {
      excuseBefore(key, entry);
    }
  }

  private void keep(int key, int which, long look, long serial, Rows rows, int index) {
    keys.set(key, which + SEQUENCE, rows.sequence(index));
    keys.set(key, which + LOOK, look);
    keys.set(key, which + SERIAL, serial);
    keys.set(key, which + ROW, (long) numberOf(rows) << Integer.SIZE | index);
  }

  private int numberOf(Rows rows) {
    return batchNumbers.computeIfAbsent(
        rows,
        first -> {
          if (!batches.isEmpty()) {
            batches.get(batches.size() - 1).setAside(aside);
          }
          batches.add(first);
          return batches.size() - 1;
        });
  }

  private Rows batchOf(int key, int which) {
    return batches.get((int) (keys.get(key, which + ROW) >> Integer.SIZE));
  }

  public void finish(Keys contract) {
    for (int key = 0; key < keys.size(); key++) {
      Rows last = batchOf(key, LAST);
      boolean hasNewest = keys.get(key, NEWEST + SERIAL) != NO_ENTRY;
      if (hasNewest
          && (keys.get(key, LAST + LOOK) == keys.get(key, NEWEST + LOOK)
              || keys.get(key, LAST + SERIAL) == keys.get(key, NEWEST + SERIAL))) {
        continue;
      }
      if (last.stretch().fate() == Stretch.Fate.SURVIVED
          || keys.get(key, LAST + SERIAL) != NO_ENTRY) {
        if (hasNewest) {
          report(key, WriteOrder.OLDER_TOTAL, contract);
        }
      } else if (!contract.mayBeLast(key, last, (int) keys.get(key, LAST + ROW))) {
        report(
            key,
            "A key's last row is not that of its newest record, and was written in a history that was rolled back.",
            contract);
      }
    }
  }

  private void report(int key, String message, Keys contract) {
    Rows last = batchOf(key, LAST);
    Rows newest = keys.get(key, NEWEST + SERIAL) == NO_ENTRY ? null : batchOf(key, NEWEST);
    int index = (int) keys.get(key, LAST + ROW);
    account.report(
        FindingKind.WRONG_TOTAL,
        () ->
            new Evidence(message)
                .key(contract.keyOf(last, index))
                .expected(
                    newest == null
                        ? "no row"
                        : account.words(newest, (int) keys.get(key, NEWEST + ROW)))
                .actual(account.words(last, index)));
  }
}
