package dev.tidemark.query.sql;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Set;
import org.apache.commons.math3.stat.descriptive.moment.SecondMoment;
import org.jspecify.annotations.Nullable;

/** Aggregates in the shape that Calcite calls: {@code init}, {@code add} and {@code result}. */
public final class Statistics {
  private Statistics() {}

  public record Sum<T>(T total, long count) {}

  public static final class ExactMean {
    public Sum<BigDecimal> init() {
      return new Sum<>(BigDecimal.ZERO, 0);
    }

    public Sum<BigDecimal> add(Sum<BigDecimal> sum, BigDecimal term) {
      return new Sum<>(sum.total.add(term), sum.count + 1);
    }

    public @Nullable BigDecimal result(Sum<BigDecimal> sum) {
      return sum.count == 0 ? null : Decimals.divide(sum.total, sum.count);
    }
  }

  public static final class Mean {
    public Sum<Double> init() {
      return new Sum<>(0.0, 0);
    }

    public Sum<Double> add(Sum<Double> sum, double term) {
      return new Sum<>(sum.total + term, sum.count + 1);
    }

    public @Nullable Double result(Sum<Double> sum) {
      return sum.count == 0 ? null : sum.total / sum.count;
    }
  }

  /** Sums of squares would lose the digits of values that lie close together. */
  public static class Variance {
    public SecondMoment init() {
      return new SecondMoment();
    }

    public SecondMoment add(SecondMoment squares, double term) {
      squares.increment(term);
      return squares;
    }

    public @Nullable Double result(SecondMoment squares) {
      return spread(squares, 0, 1);
    }
  }

  public static final class SampleVariance extends Variance {
    @Override
    public @Nullable Double result(SecondMoment squares) {
      return spread(squares, 1, 1);
    }
  }

  public static final class Deviation extends Variance {
    @Override
    public @Nullable Double result(SecondMoment squares) {
      return spread(squares, 0, 0.5);
    }
  }

  public static final class SampleDeviation extends Variance {
    @Override
    public @Nullable Double result(SecondMoment squares) {
      return spread(squares, 1, 0.5);
    }
  }

  public static final class DistinctCount {
    public Set<Object> init() {
      return new HashSet<>();
    }

    public Set<Object> add(Set<Object> seen, Object value) {
      seen.add(value);
      return seen;
    }

    public long result(Set<Object> seen) {
      return seen.size();
    }
  }

  /** Of the values that are not null, as Calcite gives it no other. */
  public static class Last {
    public @Nullable Object init() {
      return null;
    }

    public Object add(@Nullable Object kept, Object value) {
      return value;
    }

    public @Nullable Object result(@Nullable Object kept) {
      return kept;
    }
  }

  public static final class First extends Last {
    @Override
    public Object add(@Nullable Object kept, Object value) {
      return kept == null ? value : kept;
    }
  }

  private static @Nullable Double spread(SecondMoment squares, int fewer, double power) {
    return squares.getN() <= fewer
        ? null
        : Math.pow(squares.getResult() / (squares.getN() - fewer), power);
  }
}
