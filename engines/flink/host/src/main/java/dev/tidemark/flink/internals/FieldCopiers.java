package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;

import dev.tidemark.flink.internals.CompiledCopiers.Part;
import dev.tidemark.flink.internals.CompiledCopiers.Way;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.BigDecSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.apache.flink.api.java.tuple.Tuple;
import org.jspecify.annotations.Nullable;

/**
 * Makes the copy that Flink's serializer of a POJO or a tuple would: a new instance from the
 * constructor, and each serialized field through that field's serializer. Flink's goes by
 * reflection and boxes every number.
 */
final class FieldCopiers {
  private FieldCopiers() {}

  static Copier ofPojos(TypeSerializer<Object> flinks) {
    @Nullable Field[] fields = get(flinks, "fields");
    TypeSerializer<?>[] serializers = get(flinks, "fieldSerializers");
    Map<Field, Copier> copiers = new LinkedHashMap<>();
    for (int i = 0; i < fields.length; i++) {
      Field field = fields[i];
      if (field == null || (field.getType().isPrimitive() && !serializers[i].isImmutableType())) {
        return flinks::copy;
      }
      copiers.put(
          field,
          sharedAs(field.getType(), serializers[i]) ? Copiers.SHARED : Copiers.of(serializers[i]));
    }
    return of(flinks, get(flinks, "clazz"), copiers, Way.COPIED_UNLESS_NULL);
  }

  private static boolean sharedAs(Class<?> type, TypeSerializer<?> serializer) {
    return (type == String.class && serializer instanceof StringSerializer)
        || (type == BigDecimal.class && serializer instanceof BigDecSerializer)
        || (type == Long.class && serializer instanceof LongSerializer);
  }

  /** Unlike a POJO's, a tuple's null goes to its serializer, which may refuse it. */
  static Copier ofTuples(TypeSerializer<Object> flinks) {
    TypeSerializer<?>[] serializers = get(flinks, "fieldSerializers");
    Map<Field, Copier> copiers = new LinkedHashMap<>();
    for (int i = 0; i < serializers.length; i++) {
      Field field = Reflection.field(Tuple.getTupleClass(serializers.length), "f" + i);
      copiers.put(field, Copiers.of(serializers[i]));
    }
    return of(flinks, get(flinks, "tupleClass"), copiers, Way.COPIED);
  }

  /**
   * @param way for the fields that are neither primitive nor {@link Copiers#SHARED}
   */
  static Copier of(
      TypeSerializer<Object> flinks, Class<?> type, Map<Field, Copier> fields, Way way) {
    if (!canBeMade(type)) {
      return flinks::copy;
    }
    List<Part> parts = new ArrayList<>();
    List<Copier> copiers = new ArrayList<>(List.of(flinks::copy));
    fields.forEach(
        (field, copier) -> {
          boolean asItIs = field.getType().isPrimitive() || copier.equals(Copiers.SHARED);
          parts.add(new Part(field, asItIs ? Way.AS_IT_IS : way));
          copiers.add(copier);
        });
    return CompiledCopiers.of(type, parts, copiers);
  }

  private static boolean canBeMade(Class<?> type) {
    try {
      return !type.isRecord()
          && Modifier.isPublic(type.getModifiers() & type.getConstructor().getModifiers());
    } catch (NoSuchMethodException hidden) {
      return false;
    }
  }
}
