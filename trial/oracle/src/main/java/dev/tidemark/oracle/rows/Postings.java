package dev.tidemark.oracle.rows;

import dev.tidemark.oracle.ledger.Account;
import dev.tidemark.oracle.ledger.Expected;
import dev.tidemark.oracle.ledger.Ledger;
import dev.tidemark.oracle.ledger.WriteLog;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.taps.Invariant;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Tells the ledger which predicted row each surviving write of one output is. Rows that look alike
 * cannot be told apart, so they are paired in the way that is kindest to the job.
 */
public final class Postings {
  private final RowTable actual;
  private final WriteLog writes;
  private final Account account;
  private final Expected kindest = new Expected();

  public Postings(CommittedRows committed, int output, Ledger ledger) {
    actual = committed.of(output);
    writes = committed.writesOf(output);
    account = ledger.of(output);
    Invariant.check(actual.size() == writes.size(), "each row has its write", actual.size());
  }

  /**
   * @param terms by the number of a predicted row
   */
  public void post(RowTable predicted, IntFunction<Expected> terms) {
    predicted.alignWith(actual);
    double tolerance = actual.output.tolerance();
    SortedRows wanted = predicted.all();
    SortedRows found = survivors();
    int[] soleMatches = new int[actual.size()];
    Arrays.fill(soleMatches, -1);
    int next = 0;
    for (int from = 0, to = 1; from < wanted.rows.length; to++) {
      if (to < wanted.rows.length && wanted.order(to - 1, wanted, to, 2 * tolerance) == 0) {
        continue;
      }
      while (next < found.rows.length && wanted.order(from, found, next, tolerance) > 0) {
        next++;
      }
      int first = next;
      while (next < found.rows.length && wanted.order(to - 1, found, next, tolerance) >= 0) {
        next++;
      }
      if (to == from + 1 && next == first + 1) {
        Invariant.check(soleMatches[found.rows[first]] < 0, "a write is one row", "two rows");
        soleMatches[found.rows[first]] = wanted.rows[from];
      } else if (next > first) {
        pair(
            Arrays.copyOfRange(wanted.rows, from, to),
            Arrays.copyOfRange(found.rows, first, next),
            terms);
      }
      from = to;
    }
    // In this order, their pages are read one after the other.
    for (int row = 0; row < soleMatches.length; row++) {
      if (soleMatches[row] >= 0) {
        account.paid(terms.apply(soleMatches[row]), writes.get(row));
      }
    }
  }

  /** Mostly that is all of them, and they have been sorted before. */
  private SortedRows survivors() {
    int[] rows =
        IntStream.range(0, actual.size()).filter(row -> writes.batch(row).survived()).toArray();
    return rows.length == actual.size() ? actual.all() : actual.sorted(rows);
  }

  private void pair(int[] wanted, int[] found, IntFunction<Expected> terms) {

    writes.inOrder(found);
    Arrays.sort(wanted);
    long lane = terms.apply(wanted[0]).lane;
    if (wanted.length == found.length
        && IntStream.of(wanted).allMatch(row -> terms.apply(row).lane == lane)
        && lane != Expected.UNORDERED) {
      for (int at = 0; at < wanted.length; at++) {
        account.paid(terms.apply(wanted[at]), writes.get(found[at]));
      }
      return;
    }
    // An upsert may skip any but the last. Otherwise the nth write is owed once n rows are due.
    boolean upsert = actual.output.guarantee() == Contract.Guarantee.UPSERT;
    IntArrays.mergeSort(
        wanted, (one, other) -> Long.compare(terms.apply(one).due, terms.apply(other).due));
    kindest.of(Long.MIN_VALUE, Expected.AT_ONCE, 0);
    for (int at = 0; at < wanted.length; at++) {
      Expected row = terms.apply(wanted[at]);
      kindest.of(Math.max(kindest.time, row.time), row.due, Math.max(kindest.epoch, row.epoch));
      int write = upsert ? wanted.length - 1 - at : at;
      if (write < (upsert ? Math.min(1, found.length) : found.length)) {
        account.paid(kindest, writes.get(found[write]));
      }
    }
  }

  /**
   * For a contract that can never delete. A job that deletes before a key's first row would before
   * an update too.
   */
  public void forbidDeletes() {
    postDeletes(actual.another(), 0);
    IntStream.range(0, actual.size())
        .filter(row -> actual.isTombstone(row) && actual.keyOf(row) == RowTable.NO_KEY)
        .forEach(row -> account.deletes.needless(writes.get(row)));
  }

  /**
   * Holds an upsert's deletes to the predicted ones.
   *
   * @param spare how many more each key may have, if any is predicted at all
   */
  public void postDeletes(RowTable predicted, int spare) {

    long[] deleted =
        IntStream.range(0, actual.size())
            .filter(actual::isTombstone)
            .mapToLong(actual::keyOf)
            .distinct()
            .toArray();
    if (deleted.length == 0) {
      return;
    }
    LongOpenHashSet gone = new LongOpenHashSet();
    boolean any = false;
    for (int row = 0; row < predicted.size(); row++) {
      if (!predicted.isTombstone(row)) {
        gone.remove(predicted.keyOf(row));
      } else if (gone.add(predicted.keyOf(row))) {
        account.deletes.allow(predicted.keyOf(row), 1);
        any = true;
      }
    }
    for (long key : deleted) {
      account.deletes.allow(key, any ? spare : 0);
    }
    IntList survivors = new IntArrayList();
    BitSet returns = new BitSet();
    for (int row : writes.inOrder()) {
      if (actual.isTombstone(row)) {
        account.deletes.deleted(actual.keyOf(row), writes.get(row));
      } else {
        returns.set(row, account.deletes.written(actual.keyOf(row), writes.get(row)));
        if (writes.batch(row).survived()) {
          survivors.add(row);
        }
      }
    }
    if (any && spare == 0) {
      DeleteGaps.firstNeedless(predicted, actual, survivors.toIntArray(), returns)
          .ifPresent(row -> account.deletes.vanishedBefore(writes.get(row)));
    }
  }
}
