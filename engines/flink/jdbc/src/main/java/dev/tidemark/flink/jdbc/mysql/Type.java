package dev.tidemark.flink.jdbc.mysql;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The type of an expression, which MySQL settles before it sees a row.
 *
 * @param collation the name of a column's. A literal takes its neighbour's
 * @param literal what the literals in it are like, if it is a text
 */
record Type(Kind kind, @Nullable String collation, Literal literal) {
  /** Each mixes with fewer columns than the one before. */
  enum Literal {
    TIME,
    ASCII,
    ANY
  }

  /** Exact numbers are {@link BigDecimal}s. Of two numbers, the later kind is that of their sum. */
  enum Kind {
    NULL,
    WHOLE,
    /** A whole number that MySQL may take for unsigned. */
    UNSIGNED,
    DECIMAL,
    DOUBLE,
    TEXT,
    DATETIME,
    BYTES,
    JSON,
    /** A time of day or a member of an enum, which can only be copied. */
    OTHER;

    Type type() {
      return new Type(this, null, Literal.TIME);
    }

    boolean isNumber() {
      return compareTo(DOUBLE) <= 0;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** MySQL reads many more forms. */
  private static final Pattern TIME =
      Pattern.compile("[1-8]\\d{3}-\\d\\d-\\d\\d([ T]\\d\\d:\\d\\d(:\\d\\d(\\.\\d{1,6})?)?)?");

  static Type ofText(String literal) {
    boolean isAscii = literal.chars().allMatch(each -> each <= Byte.MAX_VALUE);
    Literal like =
        TIME.matcher(literal).matches() ? Literal.TIME : isAscii ? Literal.ASCII : Literal.ANY;
    return new Type(Kind.TEXT, null, like);
  }

  /** The type in which some values are compared, or of which one is chosen. */
  static Type common(List<Type> types, Object where) {
    Type common = Kind.NULL.type();
    for (Type next : types) {
      Type low = common.kind.compareTo(next.kind) <= 0 ? common : next;
      Type high = common.kind.compareTo(next.kind) <= 0 ? next : common;
      String collation = high.collation == null ? low.collation : high.collation;
      Literal literal = Collections.max(List.of(low.literal, high.literal));
      boolean mixes =
          switch (high.kind) {
            case TEXT ->
                (low.kind == Kind.NULL || low.kind == Kind.TEXT)
                    && (low.collation == null || low.collation.equals(collation))
                    && (literal != Literal.ANY
                        || collation == null
                        || collation.startsWith("utf8mb4"));
            case DATETIME ->
                (low.kind == Kind.NULL || low.kind.compareTo(Kind.TEXT) >= 0)
                    && collation == null
                    && literal == Literal.TIME;
            default -> high.kind.isNumber() || low.kind == Kind.NULL || low.kind == high.kind;
          };
      Errors.require(mixes, "this mix of %s and %s: %s".formatted(low.kind, high.kind, where));
      common = new Type(high.kind, collation, literal);
    }
    return common;
  }

  /** Converts a value of a type that mixes with this one. */
  @Nullable Object of(@Nullable Object value) {
    if (kind == Kind.DOUBLE && value instanceof BigDecimal exact) {
      return exact.doubleValue();
    }
    return kind == Kind.DATETIME && value instanceof String text ? time(text) : value;
  }

  static LocalDateTime time(String text) {
    Errors.require(TIME.matcher(text).matches(), "the text '" + text + "' for a time");
    try {
      return LocalDateTime.parse(text.contains(":") ? text.replace(' ', 'T') : text + "T00:00");
    } catch (DateTimeParseException e) {
      throw Errors.refusal("the time '" + text + "'");
    }
  }

  /** Equal in Java for two values of this type if they are in MySQL. */
  Object key(Object value) {
    return switch (kind) {
      case WHOLE, UNSIGNED, DECIMAL -> ((BigDecimal) value).stripTrailingZeros();
      case DOUBLE -> (Double) value + 0.0;
      case TEXT -> collationOrDefault().key((String) value);
      case BYTES -> ByteBuffer.wrap((byte[]) value);
      case JSON -> throw Errors.refusal("a comparison of json");
      default -> value;
    };
  }

  int compare(Object one, Object other) {
    return switch (kind) {
      case WHOLE, UNSIGNED, DECIMAL -> ((BigDecimal) one).compareTo((BigDecimal) other);
      case DOUBLE -> Double.compare((Double) one + 0.0, (Double) other + 0.0);
      case TEXT -> collationOrDefault().compare((String) one, (String) other);
      case DATETIME -> ((LocalDateTime) one).compareTo((LocalDateTime) other);
      case BYTES -> Arrays.compareUnsigned((byte[]) one, (byte[]) other);
      default -> throw Errors.refusal("the order of a time of day, an enum or json");
    };
  }

  private Collation collationOrDefault() {
    return Collation.named(Objects.requireNonNullElse(collation, "utf8mb4"));
  }
}
