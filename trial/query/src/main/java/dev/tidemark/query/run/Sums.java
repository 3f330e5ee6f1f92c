package dev.tidemark.query.run;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Objects;
import org.apache.calcite.sql.SqlKind;
import org.apache.commons.math3.stat.descriptive.moment.SecondMoment;
import org.jspecify.annotations.Nullable;

/** The totals that add up. */
final class Sums {
  private Sums() {}

  static final class Count implements Total {
    private long count;

    @Override
    public void add(@Nullable Object[] row) {
      count++;
    }

    @Override
    public boolean remove(@Nullable Object[] row) {
      count--;
      return true;
    }

    @Override
    public Object result() {
      return count;
    }
  }

  /** A sum or a mean. That of exact numbers is a decimal, and that of doubles a double. */
  static final class Sum implements Total {
    private static final MathContext WIDEST = new MathContext(38, RoundingMode.HALF_UP);

    private final int term;
    private final boolean mean;
    private @Nullable BigDecimal exact;
    private double floating;
    private long count;

    Sum(int term, boolean mean) {
      this.term = term;
      this.mean = mean;
    }

    @Override
    public void add(@Nullable Object[] row) {
      count++;
      if (row[term] instanceof BigDecimal number) {
        exact = exact == null ? number : exact.add(number);
      } else {
        floating += (Double) Objects.requireNonNull(row[term]);
      }
    }

    @Override
    public boolean remove(@Nullable Object[] row) {
      count--;
      exact = exact == null ? null : exact.subtract((BigDecimal) row[term]);
      return exact != null;
    }

    @Override
    public @Nullable Object result() {
      if (count == 0) {
        return null;
      } else if (exact == null) {
        return mean ? floating / (double) count : floating;
      }
      return mean ? exact.divide(BigDecimal.valueOf(count), WIDEST) : exact;
    }
  }

  /** Sums of squares would lose the digits of values that lie close together. */
  static final class Spread implements Total {
    private final int term;
    private final SqlKind kind;
    private final SecondMoment squares = new SecondMoment();

    Spread(int term, SqlKind kind) {
      this.term = term;
      this.kind = kind;
    }

    @Override
    public void add(@Nullable Object[] row) {
      squares.increment((Double) Objects.requireNonNull(row[term]));
    }

    @Override
    public @Nullable Object result() {
      long count =
          squares.getN() - (kind == SqlKind.VAR_SAMP || kind == SqlKind.STDDEV_SAMP ? 1 : 0);
      double variance = squares.getResult() / (double) count;
      if (count <= 0) {
        return null;
      }
      return kind == SqlKind.VAR_POP || kind == SqlKind.VAR_SAMP ? variance : Math.sqrt(variance);
    }
  }
}
