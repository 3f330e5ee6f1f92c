package dev.tidemark.oracle.ledger;

import dev.tidemark.oracle.findings.Evidence;
import dev.tidemark.oracle.model.RowsByHash;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.oracle.records.StandingSessions;
import dev.tidemark.taps.Invariant;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The rule that an upsert deletes only what the contract deletes. A row that stays deleted is
 * missed in the end. This finds one that comes back, after a reader has seen it vanish. It takes
 * the writes in order.
 *
 * <p>A delete of what a rolled-back history wrote is a clean-up. And a table shows a delete and an
 * insert of one transaction together, which a topic does not. Formulas delete only the parts of a
 * session, as {@link StandingSessions} has it, and any other tombstone is a malformed row there.
 */
public final class Deletes {
  public static final String VANISHES =
      "A row was deleted and then written again, though the contract does not delete it, so a reader sees it vanish. Write an update as one record.";

  // What is kept of each key.
  private static final int ALLOWED = 0;
  private static final int STATE = 1;
  private static final int DELETED_IN = 2;

  // Its states.
  private static final long NO_SURVIVING_ROW = 0;
  private static final long STANDS = 1;
  private static final long VANISHED = 2;
  private static final long DELETED = 3;

  private final Consumer<Supplier<Evidence>> onBreach;
  private final RowsByHash byKey;
  private final long[] kept = new long[DELETED_IN + 1];
  private long lastSequence = -1;

  Deletes(Consumer<Supplier<Evidence>> onBreach, Spill spill) {
    this.onBreach = onBreach;
    byKey = new RowsByHash(kept.length, spill);
  }

  /** The contract deletes a key's row so many more times. */
  public void allow(long key, int times) {
    load(key);
    kept[ALLOWED] += times;
    byKey.write(key, kept);
  }

  public void deleted(long key, Write tombstone) {
    load(key, tombstone);
    if (kept[STATE] == STANDS && tombstone.batch().survived()) {
      kept[STATE] = kept[ALLOWED] > 0 ? DELETED : VANISHED;
      kept[ALLOWED] = Math.max(0, kept[ALLOWED] - 1);
      kept[DELETED_IN] = commitOf(tombstone);
      byKey.write(key, kept);
    }
  }

  /** A tombstone finds no row, under a contract that can never delete one. */
  public void needless(Write tombstone) {
    if (tombstone.batch().survived()) {
      onBreach.accept(
          () ->
              tombstone
                  .about("A tombstone was written, though the contract never deletes a row.")
                  .expected("no tombstone"));
    }
  }

  /** Returns whether the row comes back after a delete that was counted as allowed. */
  public boolean written(long key, Write write) {
    load(key, write);
    long before = kept[STATE];
    boolean shows = !(write.inTable && kept[DELETED_IN] == commitOf(write));
    if (before == VANISHED && shows) {
      vanishedBefore(write);
    }
    kept[STATE] = write.batch().survived() ? STANDS : NO_SURVIVING_ROW;
    byKey.write(key, kept);
    return before == DELETED && shows;
  }

  public void vanishedBefore(Write write) {
    onBreach.accept(() -> write.about(VANISHES).expected("no delete before this row"));
  }

  private void load(long key, Write next) {
    Invariant.check(next.sequence > lastSequence, "deletes are judged in order", next.sequence);
    lastSequence = next.sequence;
    load(key);
  }

  private void load(long key) {
    if (!byKey.read(key, kept)) {
      Arrays.fill(kept, 0);
    }
  }

  private static long commitOf(Write write) {
    return write.batch().committedAtMillis() * 31 + write.batch().transaction().hashCode();
  }
}
