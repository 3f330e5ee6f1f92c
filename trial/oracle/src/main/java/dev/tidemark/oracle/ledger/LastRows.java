package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.model.PagedRows;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.Invariant;
import dev.tidemark.taps.Rows;
import dev.tidemark.taps.Stretch;
import dev.tidemark.verdict.FindingKind;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
  private static final int INDEX = 3;
  private static final int LAST = 0;
  private static final int NEWEST = 4;

  private static final long NO_ENTRY = -1;
  private static final int ENTRY_BITS = 28;

  private final Account account;
  private final Entries entries;
  private final PagedRows keys;
  private final Long2IntOpenHashMap numbers = new Long2IntOpenHashMap();
  private final List<@Nullable Rows> lastBatches = new ArrayList<>();
  private final List<@Nullable Rows> newestBatches = new ArrayList<>();

  /** Each key's newest entry that is owed, below its serial. */
  private final Long2LongOpenHashMap owed = new Long2LongOpenHashMap();

  public LastRows(Account account, Entries entries, Spill spill) {
    this.account = account;
    this.entries = entries;
    keys = new PagedRows(2 * NEWEST, spill);
    owed.defaultReturnValue(NO_ENTRY);
  }

  /** An entry is owed, and replaces those before it with that hash of their key. */
  public void replaces(long predictedKey, int entry) {
    excuse(owed.put(predictedKey, entries.serial(entry) << ENTRY_BITS | entry));
  }

  private void excuse(long serialAndEntry) {
    int entry = (int) serialAndEntry & ((1 << ENTRY_BITS) - 1);
    if (serialAndEntry != NO_ENTRY && entries.serial(entry) == serialAndEntry >> ENTRY_BITS) {
      entries.excuse(entry);
    }
  }

  /** Keys are numbered in the order in which rows show them. */
  public int numberOf(long writtenKey) {
    int key = numbers.computeIfAbsent(writtenKey, first -> keys.add());
    if (key == lastBatches.size()) {
      keys.set(key, LAST + SEQUENCE, -1);
      keys.set(key, NEWEST + SERIAL, NO_ENTRY);
      lastBatches.add(null);
      newestBatches.add(null);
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
      lastBatches.set(key, rows);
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
      newestBatches.set(key, rows);
    }
    return newest;
  }

  /** An entry that need not have come has its row, so an older one with its key is owed no more. */
  public void overtook(long predictedKey, int entry) {
    long older = owed.get(predictedKey);
    if (older >> ENTRY_BITS < entries.serial(entry)) {
      excuse(older);
    }
  }

  private void keep(int key, int which, long look, long serial, Rows rows, int index) {
    keys.set(key, which + SEQUENCE, rows.sequence(index));
    keys.set(key, which + LOOK, look);
    keys.set(key, which + SERIAL, serial);
    keys.set(key, which + INDEX, index);
  }

  public void finish(Keys contract) {
    for (int key = 0; key < keys.size(); key++) {
      Rows last = Objects.requireNonNull(lastBatches.get(key));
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
      } else if (!contract.mayBeLast(key, last, (int) keys.get(key, LAST + INDEX))) {
        report(
            key,
            "A key's last row is not that of its newest record, and was written in a history that was rolled back.",
            contract);
      }
    }
  }

  private void report(int key, String message, Keys contract) {
    Rows last = Objects.requireNonNull(lastBatches.get(key));
    Rows newest = newestBatches.get(key);
    int index = (int) keys.get(key, LAST + INDEX);
    account.report(
        FindingKind.WRONG_TOTAL,
        () ->
            new Evidence(message)
                .key(contract.keyOf(last, index))
                .expected(
                    newest == null
                        ? "no row"
                        : account.words(newest, (int) keys.get(key, NEWEST + INDEX)))
                .actual(account.words(last, index)));
  }
}
