package dev.tidemark.workload.format;

import dev.tidemark.spec.Style;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.regex.Pattern;

/** Tells whether a row holds a copied value in a spelling that the contract has not named. */
public final class AnySpelling {
  /** ISO's form and SQL's, in UTC unless they name a zone. */
  private static final DateTimeFormatter CALENDAR =
      DateTimeFormatter.ISO_DATE_TIME.withZone(ZoneOffset.UTC);

  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?([eE]-?\\d{1,3})?");

  /** Seconds, microseconds and nanoseconds, as powers of ten of a millisecond. */
  private static final List<Integer> OTHER_UNITS = List.of(3, -3, -6);

  private AnySpelling() {}

  /**
   * Digits below a millisecond do not count.
   *
   * @param usual how the input spells it, which is as text unless it is a time
   */
  public static boolean means(Object written, Object value, Style usual) {
    String text = written.toString();
    if (NUMBER.matcher(text).matches()
        && value instanceof Number right
        && isNumber(new BigDecimal(text), right, usual)) {
      return true;
    }
    if (!(value instanceof Long millis)) {
      return text.equals(value.toString());
    }
    return isTime(text.replace(' ', 'T'), CALENDAR, millis)
        || (usual.calendar() && isTime(text, usual.formatter(), millis));
  }

  private static boolean isNumber(BigDecimal written, Number value, Style usual) {
    if (value instanceof Double floating) {
      return written.doubleValue() == floating;
    }
    BigDecimal right = new BigDecimal(value.toString());
    return written.compareTo(right) == 0
        || (usual.form() != Style.Form.TEXT
            && OTHER_UNITS.stream()
                .anyMatch(
                    power ->
                        written
                                .scaleByPowerOfTen(power)
                                .setScale(0, RoundingMode.FLOOR)
                                .compareTo(right)
                            == 0));
  }

  private static boolean isTime(String text, DateTimeFormatter format, long millis) {
    try {
      return format.parse(text, Style::instantOf).toEpochMilli() == millis;
    } catch (DateTimeException | ArithmeticException spelledOtherwise) {
      return false;
    }
  }
}
