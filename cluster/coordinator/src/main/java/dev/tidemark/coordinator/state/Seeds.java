package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * A run's fixed set of seeds, each with an index: the extras first, then {@code count} seeds from
 * {@code first}, wrapping around at the end of the 64-bit range.
 */
public record Seeds(long first, int count, List<Long> extras) {

  public int size() {
    return extras.size() + count;
  }

  public long at(int index) {
    return index < extras.size() ? extras.get(index) : first + (index - extras.size());
  }

  /** Returns -1 for a seed that is not in the set. */
  public int indexOf(long seed) {
    long offset = seed - first;
    return offset >= 0 && offset < count ? extras.size() + (int) offset : extras.indexOf(seed);
  }

  /** Whether this has all of the other's seeds, whose range must begin where this one does. */
  boolean includes(Seeds other) {
    return first == other.first
        && count >= other.count
        && other.extras.stream().allMatch(seed -> indexOf(seed) >= 0);
  }

  /** Visits the saved verdicts from an index on, in order, until the visitor returns false. */
  void scan(Rows rows, long commitNumber, int fromIndex, Predicate<Saved> visitor) {
    scanRows(rows, commitNumber, fromIndex, (seed, row) -> visitor.test(Saved.decode(seed, row)));
  }

  /** The same, by seed and without decoding. */
  void scanRows(Rows rows, long commitNumber, int fromIndex, BiPredicate<Long, byte[]> visitor) {
    for (int index = fromIndex; index < extras.size(); index++) {
      byte[] row = rows.get(Key.then(Key.verdictsOf(commitNumber), extras.get(index)));
      if (row != null && !visitor.test(extras.get(index), row)) {
        return;
      }
    }
    int startIndex = Math.max(fromIndex, extras.size());
    if (startIndex >= size()) {
      return;
    }
    // Keys sort as unsigned numbers, so a range that passes from -1 to 0 lies in two pieces.
    long start = at(startIndex);
    long last = at(size() - 1);
    boolean wraps = Long.compareUnsigned(start, last) > 0;
    if (scanPiece(rows, commitNumber, start, wraps ? -1 : last, visitor) && wraps) {
      scanPiece(rows, commitNumber, 0, last, visitor);
    }
  }

  private static boolean scanPiece(
      Rows rows, long commitNumber, long from, long last, BiPredicate<Long, byte[]> visitor) {
    byte[] table = Key.verdictsOf(commitNumber);
    AtomicBoolean goOn = new AtomicBoolean(true);
    rows.scan(
        table,
        Key.then(table, from),
        (key, row) -> {
          long seed = Key.lastNumber(key);
          if (Long.compareUnsigned(seed, last) > 0) {
            return false;
          }
          goOn.set(visitor.test(seed, row));
          return goOn.get();
        });
    return goOn.get();
  }
}
