package dev.tidemark.query.run;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/**
 * One call of an aggregate function. It skips a row with a null among its terms.
 *
 * @param filters the columns that must be true
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Measure(int[] terms, int[] filters, Supplier<Total> totals) {
  Measure(int[] terms, Supplier<Total> totals) {
    this(terms, new int[0], totals);
  }

  /**
   * @param slides whether rows will be taken out again
   */
  static Measure of(
      SqlAggFunction function, List<Integer> terms, boolean distinct, boolean slides) {
    SqlKind kind = function.getKind();
    int term = terms.isEmpty() ? -1 : terms.get(0);
    Supplier<Total> plain =
        switch (kind) {
          case COUNT, COUNTIF -> () -> new Sums.Count(Sums.EACH_ROW_ONCE);
          case SUM, AVG -> () -> new Sums.Sum(term, Sums.EACH_ROW_ONCE, kind == SqlKind.AVG);
          case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> () -> new Sums.Spread(term, kind);
          case MIN, MAX, ANY_VALUE -> {
            int sign = kind == SqlKind.MIN ? -1 : 1;
            yield slides
                ? () -> new Choices.SlidingExtreme(term, sign)
                : () -> new Choices.Extreme(term, term, sign);
          }
          case ARG_MIN, ARG_MAX ->
              () -> new Choices.Extreme(term, terms.get(1), kind == SqlKind.ARG_MIN ? -1 : 1);
          case FIRST_VALUE, LAST_VALUE, SINGLE_VALUE -> () -> new Choices.ByArrival(term, kind);
          case LISTAGG -> () -> new Choices.Joined(term, terms.get(1));
          default ->
              throw new IllegalArgumentException(
                  function.getName() + " is not known to mean what it means in Flink");
        };
    Key key = new Key(terms);
    return new Measure(
            kind == SqlKind.SINGLE_VALUE ? new int[0] : Ints.toArray(terms),
            distinct ? () -> new Distinct(plain.get(), key) : plain)
        .where(kind == SqlKind.COUNTIF ? term : -1);
  }

  /**
   * @param filter a further column that must be true, or -1
   */
  Measure where(int filter) {
    return filter < 0 ? this : new Measure(terms, Ints.concat(filters, new int[] {filter}), totals);
  }

  boolean takes(@Nullable Object[] row) {
    for (int term : terms) {
      if (row[term] == null) {
        return false;
      }
    }
    for (int filter : filters) {
      if (!Boolean.TRUE.equals(row[filter])) {
        return false;
      }
    }
    return true;
  }

  private static final class Distinct implements Total {
    private final Total total;
    private final Key key;
    private final Object2IntOpenHashMap<@Nullable Object> seen = new Object2IntOpenHashMap<>(2);

    Distinct(Total total, Key key) {
      this.total = total;
      this.key = key;
    }

    @Override
    public void add(@Nullable Object[] row) {
      if (seen.addTo(key.of(row), 1) == 0) {
        total.add(row);
      }
    }

    @Override
    public boolean remove(@Nullable Object[] row) {
      Object value = key.of(row);
      if (seen.addTo(value, -1) > 1) {
        return true;
      }
      seen.removeInt(value);
      return total.remove(row);
    }

    @Override
    public @Nullable Object result() {
      return total.result();
    }

    @Override
    public int heldValues() {
      return seen.size() + total.heldValues();
    }

    @Override
    public @Nullable Object[] saved() {
      return new @Nullable Object[] {
        total.saved(), seen.keySet().stream().map(Key::saved).toArray()
      };
    }

    @Override
    public void restore(@Nullable Object[] saved) {
      total.restore((@Nullable Object[]) Objects.requireNonNull(saved[0]));
      for (Object value : (@Nullable Object[]) Objects.requireNonNull(saved[1])) {
        seen.put(key.restored(value), 1);
      }
    }
  }
}
