package dev.tidemark.query.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.util.ImmutableBitSet;
import org.jspecify.annotations.Nullable;

/**
 * {@code ORDER BY} with {@code LIMIT} or {@code OFFSET}. Without those, an order changes no row.
 */
final class Limit {
  private Limit() {}

  /**
   * Adds a row, and now and then drops all but the first so many. Rows that tie keep their order.
   */
  static void keep(
      @Nullable Object[] row,
      List<@Nullable Object[]> best,
      long most,
      Comparator<@Nullable Object[]> order) {
    // Once there are so many, the first so many are in order.
    if (best.size() >= most && (most == 0 || order.compare(row, best.get((int) most - 1)) >= 0)) {
      return;
    }
    best.add(row);
    if (best.size() == most || best.size() > 2 * most) {
      best.sort(order);
      best.subList((int) most, best.size()).clear();
    }
  }

  static Rows of(Sort sort, ImmutableBitSet read, Steps steps) {
    Rows rows =
        steps.of(sort.getInput(), read.union(ImmutableBitSet.of(sort.getCollation().getKeys())));
    if (sort.fetch == null && sort.offset == null) {
      return rows;
    }
    long first = sort.offset == null ? 0 : RexLiteral.intValue(sort.offset);
    long end = first + (sort.fetch == null ? Integer.MAX_VALUE : RexLiteral.intValue(sort.fetch));
    Comparator<@Nullable Object[]> order = Order.by(sort.getCollation().getFieldCollations());
    return (shelf, out) -> {
      List<@Nullable Object[]> best = new ArrayList<>();
      rows.forEach(shelf, row -> keep(row, best, end, order));
      best.stream().sorted(order).limit(end).skip(first).forEach(out::accept);
    };
  }
}
