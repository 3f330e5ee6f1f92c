package dev.tidemark.query.run;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/** The totals that keep some of their values. */
final class Choices {
  private Choices() {}

  /** One column of the first row that has the most of another, or with a sign of -1 the least. */
  static final class Extreme implements Total {
    private final int term;
    private final int by;
    private final int sign;
    private @Nullable Object best;
    private @Nullable Object value;

    Extreme(int term, int by, int sign) {
      this.term = term;
      this.by = by;
      this.sign = sign;
    }

    @Override
    public void add(@Nullable Object[] row) {
      if (best == null || Integer.signum(Order.compare(row[by], best)) == sign) {
        best = row[by];
        value = row[term];
      }
    }

    @Override
    public @Nullable Object result() {
      return value;
    }
  }

  /** Keeps the values that no later one beats. */
  static final class SlidingExtreme implements Total {
    private final int term;
    private final int sign;
    private final Deque<Object> unbeaten = new ArrayDeque<>();

    SlidingExtreme(int term, int sign) {
      this.term = term;
      this.sign = sign;
    }

    @Override
    public void add(@Nullable Object[] row) {
      while (!unbeaten.isEmpty()
          && Integer.signum(Order.compare(row[term], unbeaten.getLast())) == sign) {
        unbeaten.removeLast();
      }
      unbeaten.add(Objects.requireNonNull(row[term]));
    }

    @Override
    public boolean remove(@Nullable Object[] row) {
      if (Order.compare(row[term], unbeaten.getFirst()) == 0) {
        unbeaten.removeFirst();
      }
      return true;
    }

    @Override
    public @Nullable Object result() {
      return unbeaten.peekFirst();
    }
  }

  /** The first value, the last or the only one. */
  static final class ByArrival implements Total {
    private final int term;
    private final SqlKind kind;
    private long count;
    private @Nullable Object value;

    ByArrival(int term, SqlKind kind) {
      this.term = term;
      this.kind = kind;
    }

    @Override
    public void add(@Nullable Object[] row) {
      if (count++ == 0 || kind == SqlKind.LAST_VALUE) {
        value = row[term];
      } else if (kind == SqlKind.SINGLE_VALUE) {
        throw new IllegalStateException("a subquery that stands for a value has more than one row");
      }
    }

    @Override
    public boolean remove(@Nullable Object[] row) {
      return --count > 0 && kind == SqlKind.LAST_VALUE;
    }

    @Override
    public @Nullable Object result() {
      return value;
    }
  }

  /** {@code LISTAGG}. */
  static final class Joined implements Total {
    private final int term;
    private final int separator;
    private @Nullable StringBuilder text;

    Joined(int term, int separator) {
      this.term = term;
      this.separator = separator;
    }

    @Override
    public void add(@Nullable Object[] row) {
      text = (text == null ? new StringBuilder() : text.append(row[separator])).append(row[term]);
    }

    @Override
    public @Nullable Object result() {
      return text == null ? null : text.toString();
    }
  }

  /** {@code WITHIN GROUP}: gives another total its rows in order. */
  record Sorted(
      Supplier<Total> totals, Comparator<@Nullable Object[]> order, List<@Nullable Object[]> rows)
      implements Total {
    @Override
    public void add(@Nullable Object[] row) {
      rows.add(row);
    }

    @Override
    public @Nullable Object result() {
      Total total = totals.get();
      rows.stream().sorted(order).forEach(total::add);
      return total.result();
    }
  }

  record Constant(@Nullable Object result) implements Total {
    @Override
    public void add(@Nullable Object[] row) {}
  }
}
