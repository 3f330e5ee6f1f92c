package dev.tidemark.query.run;

import com.google.common.collect.Comparators;
import dev.tidemark.query.run.JoinTerms.Bound;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/**
 * The right rows of one key, in the order of the join's first bound. Each bound whose column is
 * then in order too, as {@code ts + INTERVAL '1' MINUTE} is with {@code ts}, is found by halving.
 */
final class Partners {
  final List<@Nullable Object[]> rows = new ArrayList<>(2);

  /** After {@link #narrow}, the rows that may pair are those from here up to {@link #to}. */
  int from;

  int to;

  private @Nullable BitSet paired;
  private boolean sorted;

  /** A bit for each bound whose column is not in order. */
  private long unordered;

  /** For each bound, its column if that is one of longs, which are halved without their rows. */
  private long[] @Nullable [] longs = new long[0][];

  void narrow(List<Bound> bounds, @Nullable Object[] left) {
    if (!sorted) {
      sort(bounds);
    }
    from = 0;
    to = rows.size();
    for (int i = 0; i < bounds.size(); i++) {
      Bound bound = bounds.get(i);
      if (left[bound.left()] == null) {
        to = from;
      } else if ((unordered >>> i & 1) == 0) {
        boolean upper = bound.isUpper();
        int edge =
            longs[i] != null && left[bound.left()] instanceof Long value
                ? edgeIn(longs[i], value, bound.kind())
                : Order.first(from, to, place -> holds(bound, left, place) != upper);
        from = upper ? from : edge;
        to = upper ? edge : to;
      }
    }
  }

  /** The first place at which an upper bound no longer holds, or a lower one does. */
  private int edgeIn(long[] column, long value, SqlKind kind) {
    boolean afterEqual = kind == SqlKind.LESS_THAN_OR_EQUAL || kind == SqlKind.GREATER_THAN;
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (afterEqual ? column[middle] > value : column[middle] >= value) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Whether a row that is left after {@link #narrow} is within the other bounds too. */
  boolean fits(List<Bound> bounds, @Nullable Object[] left, int place) {
    return unordered == 0 || bounds.stream().allMatch(bound -> holds(bound, left, place));
  }

  void pair(int place) {
    paired = paired == null ? new BitSet() : paired;
    paired.set(place);
  }

  void forEachUnpaired(RowSink out) {
    IntStream.range(0, rows.size())
        .filter(place -> paired == null || !paired.get(place))
        .forEach(place -> out.accept(rows.get(place)));
  }

  private boolean holds(Bound bound, @Nullable Object[] left, int place) {
    int order = Order.compare(rows.get(place)[bound.right()], left[bound.left()]);
    return switch (bound.kind()) {
      case LESS_THAN -> order < 0;
      case LESS_THAN_OR_EQUAL -> order <= 0;
      case GREATER_THAN -> order > 0;
      default -> order >= 0;
    };
  }

  private void sort(List<Bound> bounds) {
    sorted = true;
    longs = new long[bounds.size()][];
    for (int i = 0; i < bounds.size(); i++) {
      int column = bounds.get(i).right();
      Comparator<@Nullable Object[]> order =
          (one, other) -> Order.compare(one[column], other[column]);
      if (i == 0) {
        rows.sort(order);
      } else if (!Comparators.isInOrder(rows, order)) {
        unordered |= 1L << i;
      }
      if (!rows.isEmpty() && rows.get(0)[column] instanceof Long) {
        longs[i] =
            rows.stream().mapToLong(row -> (Long) Objects.requireNonNull(row[column])).toArray();
      }
    }
  }
}
