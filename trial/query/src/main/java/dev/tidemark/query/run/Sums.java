package dev.tidemark.query.run;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Objects;
import org.apache.calcite.sql.SqlKind;
import org.jspecify.annotations.Nullable;

/** The totals that add up. */
final class Sums {
  /** In the place of the column that says for how many rows each row stands. */
  static final int EACH_ROW_ONCE = -1;

  private Sums() {}

  private static long rowsIn(@Nullable Object[] row, int weight) {
    return weight == EACH_ROW_ONCE ? 1 : (Long) Objects.requireNonNull(row[weight]);
  }

  static final class Count implements Total {
    private final int weight;
    private long count;

    Count(int weight) {
      this.weight = weight;
    }

    @Override
    public void add(@Nullable Object[] row) {
      count += rowsIn(row, weight);
    }

    @Override
    public boolean remove(@Nullable Object[] row) {
      count -= rowsIn(row, weight);
      return true;
    }

    @Override
    public Object result() {
      return count;
    }

    @Override
    public @Nullable Object[] saved() {
      return new @Nullable Object[] {count};
    }

    @Override
    public void restore(@Nullable Object[] saved) {
      count = (Long) Objects.requireNonNull(saved[0]);
    }
  }

  /** A sum or a mean. That of exact numbers is a decimal, and that of doubles a double. */
  static final class Sum implements Total {
    private static final MathContext WIDEST = new MathContext(38, RoundingMode.HALF_UP);

    private final int term;
    private final int weight;
    private final boolean mean;

    /**
     * An exact sum is these two together. Integers go to the first for as long as it holds them.
     */
    private long whole;

    private BigDecimal exact = BigDecimal.ZERO;
    private boolean isFloating;
    private double floating;
    private long count;

    Sum(int term, int weight, boolean mean) {
      this.term = term;
      this.weight = weight;
      this.mean = mean;
    }

    @Override
    public void add(@Nullable Object[] row) {
      count += rowsIn(row, weight);
      Object value = Objects.requireNonNull(row[term]);
      if (value instanceof Double number) {
        isFloating = true;
        floating += number;
      } else if (value instanceof BigDecimal number) {
        exact = exact.signum() == 0 ? number : exact.add(number);
      } else {
        long more = ((Number) value).longValue();
        long sum = whole + more;
        if (((whole ^ sum) & (more ^ sum)) < 0) {
          exact = exactSum();
          sum = more;
        }
        whole = sum;
      }
    }

    @Override
    public boolean remove(@Nullable Object[] row) {
      if (isFloating) {
        return false;
      }
      count -= rowsIn(row, weight);
      Number value = (Number) Objects.requireNonNull(row[term]);
      exact =
          exact.subtract(
              value instanceof BigDecimal number ? number : BigDecimal.valueOf(value.longValue()));
      return true;
    }

    @Override
    public @Nullable Object result() {
      if (count == 0) {
        return null;
      } else if (isFloating) {
        return mean ? floating / (double) count : floating;
      }
      return mean ? exactSum().divide(BigDecimal.valueOf(count), WIDEST) : exactSum();
    }

    @Override
    public @Nullable Object[] saved() {
      return new @Nullable Object[] {count, isFloating ? (Object) floating : exactSum()};
    }

    @Override
    public void restore(@Nullable Object[] saved) {
      count = (Long) Objects.requireNonNull(saved[0]);
      if (saved[1] instanceof Double sum) {
        isFloating = true;
        floating = sum;
      } else {
        exact = (BigDecimal) Objects.requireNonNull(saved[1]);
      }
    }

    private BigDecimal exactSum() {
      return whole == 0 ? exact : exact.add(BigDecimal.valueOf(whole));
    }
  }

  /** Sums of squares would lose the digits of values that lie close together. */
  static final class Spread implements Total {
    private final int term;
    private final SqlKind kind;
    private long rows;
    private double mean;

    /** Of the distances from the mean. */
    private double squares;

    Spread(int term, SqlKind kind) {
      this.term = term;
      this.kind = kind;
    }

    @Override
    public void add(@Nullable Object[] row) {
      double distance = (Double) Objects.requireNonNull(row[term]) - mean;
      double share = distance / (double) ++rows;
      mean += share;
      squares += (double) (rows - 1) * distance * share;
    }

    @Override
    public @Nullable Object result() {
      long count = rows - (kind == SqlKind.VAR_SAMP || kind == SqlKind.STDDEV_SAMP ? 1 : 0);
      double variance = squares / (double) count;
      if (count <= 0) {
        return null;
      }
      return kind == SqlKind.VAR_POP || kind == SqlKind.VAR_SAMP ? variance : Math.sqrt(variance);
    }

    @Override
    public @Nullable Object[] saved() {
      return new @Nullable Object[] {rows, mean, squares};
    }

    @Override
    public void restore(@Nullable Object[] saved) {
      rows = (Long) Objects.requireNonNull(saved[0]);
      mean = (Double) Objects.requireNonNull(saved[1]);
      squares = (Double) Objects.requireNonNull(saved[2]);
    }
  }
}
