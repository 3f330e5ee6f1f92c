package dev.tidemark.query.sql;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.calcite.linq4j.function.Strict;

/**
 * Flink's casts, where Calcite's differ. Generated code calls them, with a timestamp or a time of
 * day as milliseconds. A value that does not fit its type stops the query.
 */
@Strict
public final class Casts {
  private static final DateTimeFormatter TIMESTAMP =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSSSSS", Locale.ROOT)
          .withZone(ZoneOffset.UTC);
  private static final int DATE_LENGTH = "2026-01-31".length();
  private static final int DIGITS_OF_NANOS = 9;
  private static final int DIGITS_OF_A_COMPACT_DECIMAL = 18;
  private static final Pattern PLAIN_NUMBER = Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)");

  private Casts() {}

  public static Object present(Object value) {
    return value;
  }

  /** Of a number or a text, rounded half up. */
  public static BigDecimal decimal(Object value, int precision, int scale) {
    BigDecimal rounded =
        Decimals.decimalOf(value instanceof String text ? text.trim() : value)
            .setScale(scale, RoundingMode.HALF_UP);
    if (rounded.precision() > precision) {
      throw new ArithmeticException(
          "%s overflows DECIMAL(%d, %d)".formatted(value, precision, scale));
    }
    return rounded;
  }

  /** Flink holds a narrow decimal in a long, and divides that. */
  public static double floating(BigDecimal decimal, int precision) {
    return precision > DIGITS_OF_A_COMPACT_DECIMAL
        ? decimal.doubleValue()
        : decimal.unscaledValue().doubleValue() / Math.pow(10, decimal.scale());
  }

  /** Of a text that may have a fraction, but no exponent. */
  public static BigDecimal plainNumber(String text) {
    if (!PLAIN_NUMBER.matcher(text.trim()).matches()) {
      throw new NumberFormatException("'%s' is no integer".formatted(text));
    }
    return new BigDecimal(text.trim());
  }

  public static double finite(double number) {
    if (!Double.isFinite(number)) {
      throw new ArithmeticException(number + " overflows an exact number");
    }
    return number;
  }

  public static String cut(String text, int length) {
    return Objects.requireNonNull(Texts.left(text, length));
  }

  public static String padded(String text, int length) {
    return cut(text + " ".repeat(length), length);
  }

  public static boolean truth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "t", "true", "y", "yes", "1" -> true;
      case "f", "false", "n", "no", "0" -> false;
      default -> throw new IllegalArgumentException("'%s' is no boolean".formatted(text));
    };
  }

  public static String text(Object number) {
    return number instanceof BigDecimal decimal ? decimal.toPlainString() : number.toString();
  }

  /** With as many digits of a second as its type has. */
  public static String timestampText(long millis, int digits) {
    String text = TIMESTAMP.format(Instant.ofEpochMilli(millis));
    return text.substring(0, text.length() - DIGITS_OF_NANOS + (digits == 0 ? -1 : digits));
  }

  /** Its fraction has no zeros at its end, unless it is 0. */
  public static String timeText(long millis, int digits) {
    return timestampText(millis, digits)
        .substring(DATE_LENGTH + 1)
        .replaceAll("(\\.\\d+?)0+$", "$1");
  }

  /** Without the digits of a second that its type lacks. */
  public static long truncated(long millis, int digits) {
    return millis - Math.floorMod(millis, (long) Math.pow(10, Math.max(0, 3 - digits)));
  }

  /** It is boxed, or Calcite would know that it is not null without parsing the text. */
  public static Long timestamp(String text, int digits) {
    LocalDateTime time =
        text.length() > DATE_LENGTH && text.charAt(DATE_LENGTH) == ' '
            ? LocalDate.parse(text.substring(0, DATE_LENGTH))
                .atTime(LocalTime.parse(text.substring(DATE_LENGTH + 1)))
            : LocalDate.parse(text).atStartOfDay();
    if (digits > 3 && time.get(ChronoField.NANO_OF_SECOND) % 1_000_000 != 0) {
      throw new ArithmeticException("'%s' overflows a query's milliseconds".formatted(text));
    }
    return truncated(time.toInstant(ZoneOffset.UTC).toEpochMilli(), digits);
  }
}
