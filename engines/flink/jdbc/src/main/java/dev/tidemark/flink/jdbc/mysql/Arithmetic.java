package dev.tidemark.flink.jdbc.mysql;

import dev.tidemark.flink.jdbc.mysql.Type.Kind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.sql.SQLException;
import java.util.List;

/** Sums, products and quotients. */
final class Arithmetic {
  /** MySQL computes a decimal in words of so many digits. */
  private static final int WORD = 9;

  private static final int QUOTIENTS_PLACES = 4;
  private static final int MOST_DIGITS = 27;

  private Arithmetic() {}

  /** Far below the length at which MySQL would drop digits. */
  static BigDecimal bounded(BigDecimal value) {
    Errors.require(
        value.scale() <= MOST_DIGITS && value.precision() - value.scale() <= MOST_DIGITS,
        "a decimal with more than " + MOST_DIGITS + " digits before or after its point");
    return value;
  }

  static Term of(String operator, Term left, Term right, Object where) {
    Type common = Type.common(List.of(left.type(), right.type(), Kind.WHOLE.type()), where);
    Kind kind = common.kind();
    boolean exactOnly = operator.equals("DIV") || operator.equals("%");
    Errors.require(
        !exactOnly || kind == Kind.WHOLE || kind == Kind.UNSIGNED, where + " of fractions");
    Type result = operator.equals("/") && kind != Kind.DOUBLE ? Kind.DECIMAL.type() : common;
    return new Term(
        result,
        frame -> {
          Object one = common.of(left.in(frame));
          Object other;
          try {
            other = common.of(right.in(frame));
          } catch (SQLException e) {
            Errors.require(one != null, "an error beside a null, in " + where);
            throw e;
          }
          if (one == null || other == null) {
            return null;
          }
          if ((exactOnly || operator.equals("/")) && ((Number) other).doubleValue() == 0) {
            throw Errors.divisionByZero();
          }
          return kind == Kind.DOUBLE
              ? (Object) inexact(operator, (Double) one, (Double) other)
              : inRange(exact(operator, (BigDecimal) one, (BigDecimal) other), result.kind());
        });
  }

  private static double inexact(String operator, double one, double other) {
    double result =
        switch (operator) {
          case "+" -> one + other;
          case "-" -> one - other;
          case "*" -> one * other;
          default -> one / other;
        };
    Errors.require(Double.isFinite(result), "a double that overflows");
    return result;
  }

  private static BigDecimal exact(String operator, BigDecimal one, BigDecimal other) {
    return switch (operator) {
      case "+" -> one.add(other);
      case "-" -> one.subtract(other);
      case "*" -> one.multiply(other);
      case "%" -> one.remainder(other);
      case "DIV" -> {
        Errors.require(Term.fitsBigint(one.abs()), "DIV of " + one);
        yield one.divide(other, 0, RoundingMode.DOWN);
      }
      default -> {
        int places = one.scale() + other.scale() + QUOTIENTS_PLACES;
        int words = Math.max(words(places), words(one.scale()) + words(other.scale()));
        yield one.divide(other, words * WORD, RoundingMode.DOWN);
      }
    };
  }

  private static int words(int digits) {
    return (digits + WORD - 1) / WORD;
  }

  private static BigDecimal inRange(BigDecimal result, Kind kind) throws SQLException {
    if (kind == Kind.WHOLE && !Term.fitsBigint(result)) {
      throw Errors.overflow();
    }
    Errors.require(
        kind != Kind.UNSIGNED || (result.signum() >= 0 && Term.fitsBigint(result)),
        "arithmetic on an unsigned column that gives " + result);
    return bounded(result);
  }
}
