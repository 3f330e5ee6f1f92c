package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.call;
import static dev.tidemark.flink.internals.Reflection.get;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Makes Avro's deep copy of a record without its look-ups for each field, and without turning each
 * decimal and time into bytes and back. A value is shared only if it is immutable, and its schema
 * says that Avro would give an equal one. Avro itself copies every other, and the first record.
 */
final class AvroCopier implements Copier {
  private static final String AVRO = "org.apache.avro.";

  /** Far from where microseconds overflow. */
  private static final long MOST_SECONDS = 1_000_000_000_000L;

  private final TypeSerializer<Object> flinks;
  private @Nullable Copier records;

  AvroCopier(TypeSerializer<Object> flinks) {
    this.flinks = flinks;
  }

  static boolean suits(TypeSerializer<?> serializer) {
    return serializer
        .getClass()
        .getName()
        .equals("org.apache.flink.formats.avro.typeutils.AvroSerializer");
  }

  @Override
  public @Nullable Object copy(@Nullable Object from) {
    if (records != null) {
      return records.copy(from);
    }
    // The serializer finds its schema when it is first used.
    Object first = flinks.copy(from);
    if (first != null) {
      records = ofRecordsLike(first);
    }
    return first;
  }

  private Copier ofRecordsLike(Object copy) {
    Class<?> type = copy.getClass();
    boolean generic = type.getName().endsWith(AVRO + "generic.GenericData$Record");
    boolean generated =
        Arrays.stream(type.getAnnotations())
            .anyMatch(
                each -> each.annotationType().getName().endsWith(AVRO + "specific.AvroGenerated"));
    if (!generic && !generated) {
      return flinks::copy;
    }
    Object schema = get(flinks, "runtimeSchema");
    List<Object> fields = call(schema, "getFields");
    List<Copier> values = fields.stream().map(field -> ofValues(call(field, "schema"))).toList();
    if (generic) {
      return ofGeneric(type, schema, values.toArray(Copier[]::new));
    }
    Map<Field, Copier> parts = new LinkedHashMap<>();
    List<Object> names = fields.stream().map(field -> call(field, "name")).toList();
    for (Field field : type.getDeclaredFields()) {
      if (names.contains(field.getName()) && !Modifier.isStatic(field.getModifiers())) {
        Copier copier = values.get(names.indexOf(field.getName()));
        boolean shared =
            isAlwaysShared(
                field,
                get(copy, field.getName()),
                call(fields.get(names.indexOf(field.getName())), "schema"));
        parts.put(
            field, shared ? Copiers.SHARED : value -> checked(field, value, copier.copy(value)));
      }
    }
    return parts.size() < fields.size()
        ? flinks::copy
        : Copiers.byConstructor(type, flinks, made -> PojoCopier.of(flinks, made, parts));
  }

  @SuppressWarnings("ReferenceEquality")
  private static @Nullable Object checked(
      Field field, @Nullable Object value, @Nullable Object copy) {
    return copy == value ? value : field.getType().cast(copy);
  }

  /** If one string or symbol is shared then all are, and none need be fetched to see its class. */
  private boolean isAlwaysShared(Field field, @Nullable Object sample, Object schema) {
    Class<?> type = field.getType();
    Object any = type == String.class ? "" : type.isEnum() ? sample : null;
    return any != null && unchangedBy(get(flinks, "avroData"), schema).test(any);
  }

  private Copier ofGeneric(Class<?> type, Object schema, Copier[] copiers) {
    Constructor<?> constructor =
        Arrays.stream(type.getConstructors())
            .filter(each -> each.getParameterCount() == 1)
            .findFirst()
            .orElseThrow();
    constructor.setAccessible(true);
    Field values = Reflection.field(type, "values");
    return from -> {
      Object[] own = from != null && from.getClass() == type ? Reflection.read(values, from) : null;
      if (own == null || own.length != copiers.length) {
        return flinks.copy(from);
      }
      Object to = Copiers.newInstance(constructor, schema);
      @Nullable Object[] copies = Reflection.read(values, to);
      for (int i = 0; i < copiers.length; i++) {
        copies[i] = copiers[i].copy(own[i]);
      }
      return to;
    };
  }

  private Copier ofValues(Object schema) {
    Object avro = get(flinks, "avroData");
    Predicate<Object> unchanged = unchangedBy(avro, schema);
    Method deepCopy = Reflection.method(avro.getClass(), "deepCopy", 2);
    return value ->
        value == null || unchanged.test(value)
            ? value
            : Reflection.invoke(deepCopy, avro, schema, value);
  }

  private static Predicate<Object> unchangedBy(Object avro, Object schema) {
    Object logical = call(schema, "getLogicalType");
    if (logical != null) {
      return unchangedByConversion(avro, logical);
    }
    return switch (kindOf(schema)) {
      case "STRING" -> value -> value instanceof String;
      case "LONG" -> value -> value instanceof Long;
      case "INT" -> value -> value instanceof Integer;
      case "DOUBLE" -> value -> value instanceof Double;
      case "FLOAT" -> value -> value instanceof Float;
      case "BOOLEAN" -> value -> value instanceof Boolean;
      case "ENUM" -> {
        List<String> symbols = call(schema, "getEnumSymbols");
        Object made = call(avro, "createEnum", symbols.get(0), schema);
        yield value -> made instanceof Enum<?> && value.getClass() == made.getClass();
      }
      case "UNION" -> {
        List<Object> branches = new ArrayList<>(Reflection.<List<Object>>call(schema, "getTypes"));
        branches.removeIf(branch -> kindOf(branch).equals("NULL"));
        yield branches.size() == 1 ? unchangedBy(avro, branches.get(0)) : value -> false;
      }
      default -> value -> false;
    };
  }

  private static Predicate<Object> unchangedByConversion(Object avro, Object logical) {
    String name = call(logical, "getName");
    if (name.equals("decimal") && converts(avro, BigDecimal.class, logical)) {
      int scale = call(logical, "getScale");
      int digits = call(logical, "getPrecision");
      return value ->
          value instanceof BigDecimal number
              && number.scale() == scale
              && number.precision() <= digits;
    }
    if (name.matches("timestamp-(millis|micros)") && converts(avro, Instant.class, logical)) {
      int nanos = name.endsWith("millis") ? 1_000_000 : 1_000;
      return value ->
          value instanceof Instant time
              && time.getNano() % nanos == 0
              && Math.abs(time.getEpochSecond()) < MOST_SECONDS;
    }
    boolean raw = name.startsWith("timestamp-") && !converts(avro, Long.class, logical);
    return value -> raw && value instanceof Long;
  }

  /** Whether a conversion of Avro's own is registered. */
  private static boolean converts(Object avro, Class<?> type, Object logical) {
    Object conversion = call(avro, "getConversionByClass", type, logical);
    return conversion != null && conversion.getClass().getName().contains(AVRO);
  }

  private static String kindOf(Object schema) {
    return Reflection.<Enum<?>>call(schema, "getType").name();
  }
}
