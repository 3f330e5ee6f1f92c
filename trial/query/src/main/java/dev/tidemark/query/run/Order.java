package dev.tidemark.query.run;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.apache.calcite.rel.RelFieldCollation;
import org.jspecify.annotations.Nullable;

/** The order of SQL's values. */
final class Order {
  private Order() {}

  /** Of two values of one type, of which neither is null. */
  @SuppressWarnings("unchecked")
  static int compare(@Nullable Object one, @Nullable Object other) {
    return ((Comparable<Object>) Objects.requireNonNull(one))
        .compareTo(Objects.requireNonNull(other));
  }

  static Comparator<@Nullable Object[]> by(List<RelFieldCollation> keys) {
    RelFieldCollation[] all = keys.toArray(RelFieldCollation[]::new);
    return (first, second) -> {
      for (RelFieldCollation key : all) {
        Object one = first[key.getFieldIndex()];
        Object other = second[key.getFieldIndex()];
        int order =
            one == null || other == null
                ? Boolean.compare(one == null, other == null) * key.nullDirection.nullComparison
                : key.direction.isDescending()
                    ? compare(/* one= */ other, /* other= */ one)
                    : compare(one, other);
        if (order != 0) {
          return order;
        }
      }
      return 0;
    };
  }

  /** The first of some places for which a test holds. It must hold for all later ones too. */
  static int first(int from, int to, IntPredicate test) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (test.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
