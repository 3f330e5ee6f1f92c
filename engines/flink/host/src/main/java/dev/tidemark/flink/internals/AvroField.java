package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.call;

import java.lang.reflect.Method;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the values of one field of an Avro record. A value is shared if it is immutable, and its
 * schema says that Avro would give an equal one. Avro itself copies every other.
 */
final class AvroField implements Copier {
  /** Far from where microseconds overflow. */
  private static final long MOST_SECONDS = 1_000_000_000_000L;

  private static final int MILLI_NANOS = 1_000_000;
  private static final int MICRO_NANOS = 1_000;

  /**
   * Which values come back unchanged.
   *
   * @param type their very class
   * @param step a decimal's scale, or the nanoseconds that a time is a multiple of
   * @param digits the most that a decimal has
   */
  private record Unchanged(Class<?> type, int step, int digits) {
    static final Unchanged NONE = all(Void.class);

    static Unchanged all(Class<?> type) {
      return new Unchanged(type, 0, 0);
    }
  }

  private final Object avro;
  private final Object schema;
  private final Unchanged unchanged;
  private final Class<?> declared;
  private final Method deepCopy;

  private AvroField(Object avro, Object schema, Unchanged unchanged, Class<?> declared) {
    this.avro = avro;
    this.schema = schema;
    this.unchanged = unchanged;
    this.declared = declared;
    deepCopy = Reflection.method(avro.getClass(), "deepCopy", 2);
  }

  /** Takes Avro's {@code GenericData}, and the field's schema. */
  static AvroField of(Object avro, Object schema) {
    return new AvroField(avro, schema, unchangedBy(avro, schema), Object.class);
  }

  /** The same for a Java field of this type, which refuses a copy of another. */
  AvroField inA(Class<?> fieldType) {
    return new AvroField(avro, schema, unchanged, fieldType);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public @Nullable Object copy(@Nullable Object value) {
    if (value == null || shares(value)) {
      return value;
    }
    Object copy = Reflection.invoke(deepCopy, avro, schema, value);
    return copy == value ? value : declared.cast(copy);
  }

  boolean shares(Object value) {
    if (value.getClass() != unchanged.type) {
      return false;
    }
    if (value instanceof BigDecimal number) {
      return number.scale() == unchanged.step && number.precision() <= unchanged.digits;
    }
    return !(value instanceof Instant time)
        || (isWhole(time.getNano()) && Math.abs(time.getEpochSecond()) < MOST_SECONDS);
  }

  /** Only a division by a constant is quick. */
  private boolean isWhole(int nanos) {
    return (unchanged.step == MILLI_NANOS ? nanos % MILLI_NANOS : nanos % MICRO_NANOS) == 0;
  }

  private static Unchanged unchangedBy(Object avro, Object schema) {
    Object logical = call(schema, "getLogicalType");
    if (logical != null) {
      return unchangedByConversion(avro, logical);
    }
    return switch (kindOf(schema)) {
      case "STRING" -> Unchanged.all(String.class);
      case "LONG" -> Unchanged.all(Long.class);
      case "INT" -> Unchanged.all(Integer.class);
      case "DOUBLE" -> Unchanged.all(Double.class);
      case "FLOAT" -> Unchanged.all(Float.class);
      case "BOOLEAN" -> Unchanged.all(Boolean.class);
      case "ENUM" -> {
        List<String> symbols = call(schema, "getEnumSymbols");
        Object made = call(avro, "createEnum", symbols.get(0), schema);
        yield made instanceof Enum<?> ? Unchanged.all(made.getClass()) : Unchanged.NONE;
      }
      case "UNION" -> {
        List<Object> branches = new ArrayList<>(Reflection.<List<Object>>call(schema, "getTypes"));
        branches.removeIf(branch -> kindOf(branch).equals("NULL"));
        yield branches.size() == 1 ? unchangedBy(avro, branches.get(0)) : Unchanged.NONE;
      }
      default -> Unchanged.NONE;
    };
  }

  private static Unchanged unchangedByConversion(Object avro, Object logical) {
    String name = call(logical, "getName");
    if (name.equals("decimal") && converts(avro, BigDecimal.class, logical)) {
      int scale = call(logical, "getScale");
      int digits = call(logical, "getPrecision");
      return new Unchanged(BigDecimal.class, scale, digits);
    }
    if (name.matches("timestamp-(millis|micros)") && converts(avro, Instant.class, logical)) {
      return new Unchanged(Instant.class, name.endsWith("millis") ? MILLI_NANOS : MICRO_NANOS, 0);
    }
    boolean raw = name.startsWith("timestamp-") && !converts(avro, Long.class, logical);
    return raw ? Unchanged.all(Long.class) : Unchanged.NONE;
  }

  /** Whether a conversion of Avro's own is registered. */
  private static boolean converts(Object avro, Class<?> type, Object logical) {
    Object conversion = call(avro, "getConversionByClass", type, logical);
    return conversion != null && conversion.getClass().getName().contains(AvroCopier.AVRO);
  }

  private static String kindOf(Object schema) {
    return Reflection.<Enum<?>>call(schema, "getType").name();
  }
}
