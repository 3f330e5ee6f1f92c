package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.call;
import static dev.tidemark.flink.internals.Reflection.get;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Makes Avro's deep copy of a record without its look-ups for each field, and without turning each
 * decimal and time into bytes and back. A value is shared only if it is immutable, and its schema
 * says that Avro would give an equal one. Avro itself copies every other, and the first record.
 */
final class AvroCopier implements Copier {
  static final String AVRO = "org.apache.avro.";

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

  @Override
  @SuppressWarnings("NonApiType")
  public void copyEach(ArrayList<@Nullable Object> values) {
    if (records == null) {
      Copier.super.copyEach(values);
    } else {
      records.copyEach(values);
    }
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
    Object avro = get(flinks, "avroData");
    List<AvroField> values =
        fields.stream().map(field -> AvroField.of(avro, call(field, "schema"))).toList();
    if (generic) {
      return ofGeneric(type, schema, values.toArray(AvroField[]::new));
    }
    Map<Field, Copier> parts = new LinkedHashMap<>();
    List<Object> names = fields.stream().map(field -> call(field, "name")).toList();
    for (Field field : type.getDeclaredFields()) {
      if (names.contains(field.getName()) && !Modifier.isStatic(field.getModifiers())) {
        int place = names.indexOf(field.getName());
        boolean shared = isAlwaysShared(field, get(copy, field.getName()), values.get(place));
        parts.put(field, shared ? Copiers.SHARED : values.get(place).inA(field.getType()));
      }
    }
    return parts.size() < fields.size()
        ? flinks::copy
        : FieldCopiers.of(flinks, type, parts, CompiledCopiers.Way.COPIED_UNLESS_NULL);
  }

  /** If one string or symbol is shared then all are, and none need be fetched to see its class. */
  private static boolean isAlwaysShared(Field field, @Nullable Object sample, AvroField values) {
    Class<?> type = field.getType();
    Object any = type == String.class ? "" : type.isEnum() ? sample : null;
    return any != null && values.shares(any);
  }

  private Copier ofGeneric(Class<?> type, Object schema, AvroField[] copiers) {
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
}
