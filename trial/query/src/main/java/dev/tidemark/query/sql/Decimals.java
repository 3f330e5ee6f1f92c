package dev.tidemark.query.sql;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.apache.calcite.linq4j.function.Strict;

/** Exact arithmetic on numbers of any type. Generated code calls it, and then casts the result. */
@Strict
public final class Decimals {
  private static final MathContext WIDEST =
      new MathContext(Types.DECIMAL_DIGITS, RoundingMode.HALF_UP);

  private Decimals() {}

  public static BigDecimal exact(Object number) {
    if (number instanceof Long || number instanceof Integer) {
      return BigDecimal.valueOf(((Number) number).longValue());
    }
    return number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.toString());
  }

  public static BigDecimal plus(Object left, Object right) {
    return exact(left).add(exact(right));
  }

  public static BigDecimal minus(Object left, Object right) {
    return exact(left).subtract(exact(right));
  }

  public static BigDecimal times(Object left, Object right) {
    return exact(left).multiply(exact(right));
  }

  public static BigDecimal divide(Object left, Object right) {
    return exact(left).divide(exact(right), WIDEST);
  }

  public static BigDecimal mod(Object left, Object right) {
    return exact(left).remainder(exact(right));
  }

  public static BigDecimal round(Object number, long places) {
    return decimalOf(number).setScale(Math.toIntExact(places), RoundingMode.HALF_UP);
  }

  public static BigDecimal truncate(Object number, long places) {
    return decimalOf(number).setScale(Math.toIntExact(places), RoundingMode.DOWN);
  }

  /** A float has the digits of the double that it is. */
  static BigDecimal decimalOf(Object number) {
    if (number instanceof Double || number instanceof Float) {
      return BigDecimal.valueOf(Casts.finite(((Number) number).doubleValue()));
    }
    return exact(number);
  }
}
