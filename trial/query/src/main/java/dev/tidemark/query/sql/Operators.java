package dev.tidemark.query.sql;

import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import org.apache.calcite.linq4j.function.Strict;
import org.apache.commons.lang3.StringUtils;

/**
 * What generated code calls for a piece of SQL's own syntax, where Calcite's differs from Flink's.
 */
@Strict
public final class Operators {
  private static final long DAY_MILLIS = 86_400_000;

  private Operators() {}

  /** As Flink compares a double with a decimal: NaN is above all, and -0.0 below 0. */
  public static int order(double left, double right) {
    return Double.compare(left, right);
  }

  public static double greatest(double left, double right) {
    return order(left, right) < 0 ? right : left;
  }

  public static double least(double left, double right) {
    return order(left, right) > 0 ? right : left;
  }

  /** See {@link FloatConditions}. */
  public static boolean hasAPlace(double value) {
    if (Double.isNaN(value)) {
      throw new IllegalArgumentException(
          "a condition compares one double with several constants, and at NaN Flink's answer depends on its plan. Keep NaN from it, as with NULLIF(divisor, 0)");
    }
    return true;
  }

  /**
   * Flink takes a timestamp apart by dividing towards zero. So before 1970 it has no right answer,
   * but at midnight. A job with Flink's answer and one with the true one may both be meant.
   */
  public static long divisible(long millis) {
    if (millis % DAY_MILLIS < 0) {
      throw new IllegalArgumentException(
          "Flink takes a time before 1970 apart wrongly, such as %s. Use DATE_FORMAT"
              .formatted(Casts.timestampText(millis, 3)));
    }
    return millis;
  }

  /** A month has passed on the same day of the next, or on its last if it has no such day. */
  public static int monthsBetween(long from, long to, int monthsInAUnit) {
    LocalDate start = LocalDate.ofEpochDay(Math.floorDiv(from, DAY_MILLIS));
    LocalDate end = LocalDate.ofEpochDay(Math.floorDiv(to, DAY_MILLIS));
    long months = end.isBefore(start) ? -wholeMonths(end, start) : wholeMonths(start, end);
    boolean hoursShort =
        start.plusMonths(months).equals(end)
            && Math.floorMod(to, DAY_MILLIS) < Math.floorMod(from, DAY_MILLIS);
    return (int) (hoursShort ? months - 1 : months) / monthsInAUnit;
  }

  private static long wholeMonths(LocalDate start, LocalDate end) {
    long months = ChronoUnit.MONTHS.between(start, end);
    return start.plusMonths(months + 1).isAfter(end) ? months : months + 1;
  }

  public static String trimmed(String text, String letters, boolean start, boolean end) {
    String rest = start ? StringUtils.stripStart(text, letters) : text;
    return end ? StringUtils.stripEnd(rest, letters) : rest;
  }
}
