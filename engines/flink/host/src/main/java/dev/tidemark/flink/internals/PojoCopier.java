package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.BigDecSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the copy that Flink's serializer of a POJO would: a new instance from the constructor, and
 * each serialized field through that field's serializer. Flink's goes by reflection and boxes every
 * number.
 */
final class PojoCopier implements Copier {
  private final TypeSerializer<Object> flinks;
  private final Class<?> type;
  private final MethodHandle code;
  private final Copier[] copiers;

  private PojoCopier(
      TypeSerializer<Object> flinks, Class<?> type, MethodHandle code, Copier[] copiers) {
    this.flinks = flinks;
    this.type = type;
    this.code = code;
    this.copiers = copiers;
  }

  static Copier of(TypeSerializer<Object> serializer, Constructor<?> constructor) {
    @Nullable Field[] fields = get(serializer, "fields");
    TypeSerializer<?>[] serializers = get(serializer, "fieldSerializers");
    Map<Field, Copier> copiers = new LinkedHashMap<>();
    for (int i = 0; i < fields.length; i++) {
      Field field = fields[i];
      if (field == null || (field.getType().isPrimitive() && !serializers[i].isImmutableType())) {
        return serializer::copy;
      }
      copiers.put(
          field,
          sharedAs(field.getType(), serializers[i]) ? Copiers.SHARED : Copiers.of(serializers[i]));
    }
    return of(serializer, constructor, copiers);
  }

  private static boolean sharedAs(Class<?> type, TypeSerializer<?> serializer) {
    return (type == String.class && serializer instanceof StringSerializer)
        || (type == BigDecimal.class && serializer instanceof BigDecSerializer)
        || (type == Long.class && serializer instanceof LongSerializer);
  }

  static Copier of(
      TypeSerializer<Object> serializer, Constructor<?> constructor, Map<Field, Copier> fields) {
    List<CopyCode.Part> parts = new ArrayList<>();
    fields.forEach(
        (field, copier) ->
            parts.add(
                new CopyCode.Part(
                    field, field.getType().isPrimitive() || copier.equals(Copiers.SHARED))));
    return new PojoCopier(
        serializer,
        constructor.getDeclaringClass(),
        CopyCode.of(constructor, parts),
        fields.values().toArray(Copier[]::new));
  }

  @Override
  public @Nullable Object copy(@Nullable Object from) {
    if (from == null || from.getClass() != type) {
      return flinks.copy(from);
    }
    try {
      return (Object) code.invokeExact(from, copiers);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot instantiate " + type, e);
    }
  }
}
