package dev.tidemark.workload.format;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.tidemark.spec.contract.Contract;
import dev.tidemark.spec.contract.Texts;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.spec.expression.Type.Kind;
import dev.tidemark.spec.fields.Mapping;
import dev.tidemark.spec.fields.Style;
import dev.tidemark.spec.text.Digits;
import dev.tidemark.spec.times.EventDigits;
import dev.tidemark.spec.times.FineDigits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.format.DateTimeFormatter;
import java.util.Objects;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Where one field of a record gets its value: a true field, in the record's unit and spelling. */
final class Source {
  final Mapping mapping;
  final int slot;
  final Type type;

  private final EventDigits fine;
  private final int fineDigits;

  private final Texts texts;
  private final boolean isText;
  private final boolean isWhole;
  private final boolean isDecimal;
  private final long unit;
  private final boolean isDouble;

  /** By their low bits, values that were written as symbols, and those symbols' places plus one. */
  private final long[] ordinalsOf = new long[16];

  private final int[] ordinals = new int[16];

  /** Null unless it is spelled by the calendar. */
  private final @Nullable TimeTexts times;

  Source(Contract.Input input, Mapping mapping, Texts texts) {
    this(input, mapping, texts, EventDigits.NONE, 0);
  }

  /**
   * @param fineDigits how many {@link FineDigits} it gives a time
   */
  Source(Contract.Input input, Mapping mapping, Texts texts, EventDigits fine, int fineDigits) {
    this(
        mapping,
        input.indexOf(mapping.field()),
        input.fields().get(input.indexOf(mapping.field())).type(),
        texts,
        fine,
        fineDigits,
        mapping.style().form() == Style.Form.PATTERN ? mapping.style().formatter() : null);
  }

  private Source(
      Mapping mapping,
      int slot,
      Type type,
      Texts texts,
      EventDigits fine,
      int fineDigits,
      @Nullable DateTimeFormatter pattern) {
    this.fine = fine;
    this.fineDigits = fineDigits;
    this.mapping = mapping;
    this.texts = texts;
    this.slot = slot;
    this.type = type;
    isText = type.kind() == Kind.TEXT;
    isWhole = type.kind() == Kind.EXACT && mapping.scale() == 0 && !mapping.style().calendar();
    isDecimal =
        type.kind() == Kind.EXACT
            && mapping.scale() > 0
            && mapping.scale() <= 18
            && !mapping.style().calendar();
    unit = isDecimal ? BigInteger.TEN.pow(mapping.scale()).longValue() : 1;
    isDouble = type.kind() == Kind.FLOATING && !mapping.style().calendar();
    times =
        mapping.style().calendar()
            ? new TimeTexts(Objects.requireNonNullElse(pattern, DateTimeFormatter.ISO_INSTANT))
            : null;
  }

  /** The same, but that it writes a time in the zone of a real record's, and spells that alike. */
  Source spelledLike(String real) {
    DateTimeFormatter own =
        mapping.style().calendar() ? TimeSpellings.like(real, mapping.style()) : null;
    return own == null ? this : new Source(mapping, slot, type, texts, fine, fineDigits, own);
  }

  /** Whether the record holds it as a string. */
  boolean quoted() {
    return type.kind() == Kind.TEXT
        || mapping.style().calendar()
        || mapping.style().form() == Style.Form.TEXT;
  }

  /** As {@link #unscaled}, for a decimal column, which may be wider than a long. */
  BigInteger digits(long value) {
    return BigInteger.valueOf(value / mapping.per()).multiply(BigInteger.valueOf(mapping.times()));
  }

  /** Whether its {@link #digits} are the value itself. */
  boolean keepsDigits() {
    return mapping.per() == 1 && mapping.times() == 1;
  }

  long unscaled(long value) {
    if (isDouble) {
      return (long) floating(value);
    }
    return Math.multiplyExact(mapping.per() == 1 ? value : value / mapping.per(), mapping.times());
  }

  boolean hasFineDigits() {
    return fineDigits > 0;
  }

  /** What it adds to an event's time, in a unit that has so many digits below a millisecond. */
  int fineUnits(long[] values, int scale) {
    return fineDigits == 0 ? 0 : fine.fraction(values, fineDigits).movePointRight(scale).intValue();
  }

  double floating(long value) {
    double number = type.kind() == Kind.FLOATING ? Double.longBitsToDouble(value) : (double) value;
    return mapping.per() == 1 ? number * mapping.times() : number * mapping.times() / mapping.per();
  }

  String text(long value) {
    if (times != null) {
      return times.text(unscaled(value));
    }
    return switch (type.kind()) {
      case EXACT -> BigDecimal.valueOf(unscaled(value), mapping.scale()).toPlainString();
      // Double.toString gives other digits from JDK 19 on; Jackson's are the same everywhere.
      case FLOATING -> NumberOutput.toString(floating(value), true);
      case BOOLEAN -> String.valueOf(value != 0);
      case TEXT -> texts.text(value);
    };
  }

  /** Its {@link #text} as UTF-8. */
  byte[] bytes(long value) {
    return isText ? texts.bytes(value) : text(value).getBytes(UTF_8);
  }

  /** The place of a value's text among the symbols of the one enum that it is written as. */
  int ordinalIn(Schema symbols, long value) {
    int known = (int) value & (ordinals.length - 1);
    if (ordinals[known] == 0 || ordinalsOf[known] != value) {
      ordinals[known] = 1 + symbols.getEnumOrdinal(text(value));
      ordinalsOf[known] = value;
    }
    return ordinals[known] - 1;
  }

  /** Writes {@link #text} as UTF-8, and returns where it ends. */
  int writeText(long value, byte[] into, int at) {
    if (isText) {
      return texts.write(value, into, at);
    }
    if (times != null) {
      return times.write(unscaled(value), into, at);
    }
    if (isWhole && unscaled(value) >= 0) {
      return Digits.whole(unscaled(value), into, at);
    }
    if (isWhole) {
      return NumberOutput.outputLong(unscaled(value), into, at);
    }
    if (isDecimal && unscaled(value) >= 0) {
      return writeDecimal(unscaled(value), into, at);
    }
    if (isDouble && DoubleDigits.canWrite(floating(value))) {
      return DoubleDigits.write(floating(value), into, at);
    }
    byte[] bytes = text(value).getBytes(US_ASCII);
    System.arraycopy(bytes, 0, into, at, bytes.length);
    return at + bytes.length;
  }

  private int writeDecimal(long unscaled, byte[] into, int at) {
    int point = Digits.whole(unscaled / unit, into, at);
    // The leading 1 keeps the fraction's zeros, and gives its place to the point.
    int end = Digits.whole(unit + unscaled % unit, into, point);
    into[point] = '.';
    return end;
  }

  @Nullable Object boxed(long value) {
    if (value == Type.NULL) {
      return null;
    }
    if (quoted()) {
      return text(value);
    }
    return switch (type.kind()) {
      case EXACT -> Boxing.exact(unscaled(value), mapping.scale());
      case FLOATING -> Double.valueOf(floating(value));
      default -> Boxing.box(value, type, texts);
    };
  }
}
