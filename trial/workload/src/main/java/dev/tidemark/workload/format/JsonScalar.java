package dev.tidemark.workload.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.text.Digits;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * One JSON value, if it is written plainly: a string with no numbered escape, a number of at most
 * 18 digits that count, or a literal. It is a view of the bytes that were scanned last.
 */
final class JsonScalar {
  enum Form {
    STRING,
    INTEGER,
    DECIMAL,
    TRUE,
    FALSE,
    NULL
  }

  private static final long LEAST_OF_18_DIGITS = 100_000_000_000_000_000L;

  /** Below this, eight more digits leave it with fewer than 18. */
  private static final long ROOM_FOR_A_WORD = 1_000_000_000;

  private static final int LONGEST_NUMBER = 40;

  /** Well below the longest that the parser takes. */
  private static final int LONGEST_STRING = 1 << 16;

  Form form = Form.NULL;

  /** Where its text is, with any quotes. */
  int start;

  int end;

  /** A number is this, over ten to the power of its scale. */
  long unscaled;

  /** Whether a string is ASCII with no escape. Otherwise it is {@link #spelled}. */
  boolean plain;

  private final StringBuilder spelled = new StringBuilder();
  private int scale;
  private final char[] digits = new char[LONGEST_NUMBER];

  /** Whether a plain value starts at a byte, and ends before another. */
  boolean scan(byte[] bytes, int from, int limit) {
    start = from;
    if (from >= limit) {
      return false;
    }
    return switch (bytes[from]) {
      case '"' -> scanString(bytes, Math.min(limit, from + LONGEST_STRING));
      case 't' -> scanLiteral(bytes, limit, "true", Form.TRUE);
      case 'f' -> scanLiteral(bytes, limit, "false", Form.FALSE);
      case 'n' -> scanLiteral(bytes, limit, "null", Form.NULL);
      default -> scanNumber(bytes, Math.min(limit, from + LONGEST_NUMBER));
    };
  }

  boolean isNumber() {
    return form == Form.INTEGER || form == Form.DECIMAL;
  }

  /** The double that is nearest to a number. */
  double floating(byte[] bytes) {
    if (form == Form.INTEGER) {
      return (double) unscaled;
    }
    for (int at = start; at < end; at++) {
      digits[at - start] = (char) bytes[at];
    }
    return NumberInput.parseDouble(digits, 0, end - start, true);
  }

  /** A String, Long, BigDecimal or Boolean. */
  @Nullable Object boxed(byte[] bytes) {
    return switch (form) {
      case STRING ->
          plain ? new String(bytes, start + 1, end - start - 2, ISO_8859_1) : spelled.toString();
      case INTEGER -> Long.valueOf(unscaled);
      case DECIMAL -> BigDecimal.valueOf(unscaled, scale);
      case TRUE, FALSE -> Boolean.valueOf(form == Form.TRUE);
      case NULL -> null;
    };
  }

  private boolean scanString(byte[] bytes, int limit) {
    form = Form.STRING;
    plain = true;
    // A byte beyond ASCII is negative.
    for (int at = start + 1; at < limit && bytes[at] >= ' ' && bytes[at] != '\\'; at++) {
      if (bytes[at] == '"') {
        end = at + 1;
        return true;
      }
    }
    return scanSpelling(bytes, limit);
  }

  private boolean scanSpelling(byte[] bytes, int limit) {
    plain = false;
    spelled.setLength(0);
    for (int from = start + 1, at = from; at + 1 < limit && (bytes[at] & 0xFF) >= ' '; at++) {
      if (bytes[at] != '"' && bytes[at] != '\\') {
        continue;
      }
      String part = new String(bytes, from, at - from, UTF_8);
      // The mark of bytes that are not UTF-8.
      if (part.indexOf(0xFFFD) >= 0) {
        return false;
      }
      spelled.append(part);
      if (bytes[at] == '"') {
        end = at + 1;
        return true;
      }
      int escape = "\"\\/bfnrt".indexOf(bytes[++at]);
      if (escape < 0) {
        return false;
      }
      spelled.append("\"\\/\b\f\n\r\t".charAt(escape));
      from = at + 1;
    }
    return false;
  }

  private boolean scanLiteral(byte[] bytes, int limit, String word, Form meaning) {
    form = meaning;
    for (end = start; end - start < word.length(); end++) {
      if (end == limit || bytes[end] != word.charAt(end - start)) {
        return false;
      }
    }
    return true;
  }

  private boolean scanNumber(byte[] bytes, int limit) {
    boolean negative = bytes[start] == '-';
    int first = negative ? start + 1 : start;
    form = Form.INTEGER;
    unscaled = 0;
    scale = 0;
    if (!scanDigits(bytes, first, limit) || (bytes[first] == '0' && end > first + 1)) {
      return false;
    }
    if (bytes[end] == '.') {
      form = Form.DECIMAL;
      int fraction = end + 1;
      if (!scanDigits(bytes, fraction, limit)) {
        return false;
      }
      scale = end - fraction;
    }
    long digitsValue = unscaled;
    if ((bytes[end] == 'e' || bytes[end] == 'E') && !scanExponent(bytes, limit)) {
      return false;
    }
    unscaled = negative ? -digitsValue : digitsValue;
    return true;
  }

  private boolean scanExponent(byte[] bytes, int limit) {
    form = Form.DECIMAL;
    byte sign = end + 1 < limit ? bytes[end + 1] : 0;
    unscaled = 0;
    if (!scanDigits(bytes, end + (sign == '-' || sign == '+' ? 2 : 1), limit) || unscaled > 999) {
      return false;
    }
    scale += (int) (sign == '-' ? unscaled : -unscaled);
    return true;
  }

  /**
   * Appends digits to {@link #unscaled}. False if there are none or too many, or nothing follows.
   */
  private boolean scanDigits(byte[] bytes, int from, int limit) {
    long value = unscaled;
    int at = from;
    // A loop over single digits would mispredict each number's length.
    while (value < ROOM_FOR_A_WORD && at <= bytes.length - Long.BYTES && at < limit) {
      long word = (long) Varints.WORD.get(bytes, at);
      int count = Math.min(Digits.countIn(word), limit - at);
      value = count == 0 ? value : value * Type.powerOfTen(count) + Digits.valueOf(word, count);
      at += count;
      if (count < Long.BYTES) {
        break;
      }
    }
    for (; at < limit && bytes[at] >= '0' && bytes[at] <= '9'; at++) {
      if (value >= LEAST_OF_18_DIGITS) {
        return false;
      }
      value = value * 10 + (bytes[at] - '0');
    }
    unscaled = value;
    end = at;
    return at > from && at < limit;
  }
}
