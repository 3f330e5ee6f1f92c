package dev.tidemark.oracle.rows;

import dev.tidemark.taps.Invariant;
import java.util.Arrays;

/**
 * Some rows of a table in its order, beside what they are ordered by. That order is random in
 * memory, and one short loop for each column waits for many cache misses at once.
 */
final class SortedRows {
  final int[] rows;
  final long[] identities;

  /** Each row's first number that has the tolerance, or 0 if it has none. */
  final double[] firstFloats;

  /** Whether any row has further such numbers. */
  final boolean moreFloats;

  SortedRows(RowTable table, int[] sorted) {
    rows = sorted;
    identities = new long[sorted.length];
    firstFloats = new double[sorted.length];
    Arrays.setAll(identities, at -> table.identity(sorted[at]));
    for (int at = 1; at < sorted.length; at++) {
      Invariant.check(
          identities[at - 1] <= identities[at],
          "no identity has changed since the rows were sorted",
          "two rows");
    }
    int most = 0;
    for (int at = table.hasFloats() ? 0 : sorted.length; at < sorted.length; at++) {
      int count = table.floatCount(sorted[at]);
      firstFloats[at] = count == 0 ? 0 : table.floatOf(sorted[at], 0);
      most = Math.max(most, count);
    }
    moreFloats = most > 1;
  }

  /** The order of the tables' sort, but 0 wherever the first floats are within a tolerance. */
  int order(int place, SortedRows other, int otherPlace, double tolerance) {
    int order = Long.compare(identities[place], other.identities[otherPlace]);
    if (order != 0) {
      return order;
    }
    double truth = firstFloats[place];
    double value = other.firstFloats[otherPlace];
    return Difference.near(truth, value, tolerance) ? 0 : Double.compare(truth, value);
  }
}
