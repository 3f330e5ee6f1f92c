package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Change;
import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The earlier commits that a commit depends on: those whose run it echoes or awaits, and those
 * whose failures count against it. A lender does not expire before the last commit that lists it.
 * It is always the older of the two, so no two commits keep each other.
 */
final class Lenders {
  private record Row(List<Likeness> all) {}

  private Lenders() {}

  static List<Likeness> of(Rows rows, long commitNumber) {
    Row row = rows.get(Key.lendersOf(commitNumber), Row.class);
    return row == null ? List.of() : row.all;
  }

  static List<Likeness> of(Rows rows, String commit) {
    Book book = Book.find(rows, commit);
    return book == null ? List.of() : of(rows, book.number());
  }

  /** The runs of its lenders whose failures and alarms count against the commit's build. */
  static Stream<Run> spoiltRuns(Rows rows, String commit) {
    return of(rows, commit).stream().flatMap(likeness -> likeness.spoiltRuns(rows));
  }

  static void set(Change change, long commitNumber, List<Likeness> all) {
    List<Likeness> had = of(change, commitNumber);
    if (!had.equals(all)) {
      all.forEach(each -> addBorrowers(change, each.lender(), 1));
      had.forEach(each -> addBorrowers(change, each.lender(), -1));
      if (all.isEmpty()) {
        change.delete(Key.lendersOf(commitNumber));
      } else {
        change.putJson(Key.lendersOf(commitNumber), new Row(all));
      }
    }
  }

  static boolean isNeeded(Rows rows, Book lender) {
    return rows.get(Key.borrowersOf(lender.number())) != null;
  }

  private static void addBorrowers(Change change, String lender, int added) {
    Book book = Book.of(change, lender);
    byte[] key = Key.borrowersOf(book.number());
    int borrowers = Objects.requireNonNullElse(change.get(key, Integer.class), 0) + added;
    if (borrowers > 0) {
      change.putJson(key, borrowers);
    } else {
      change.delete(key);
      RetentionRule.requeue(change, lender, book);
    }
  }
}
