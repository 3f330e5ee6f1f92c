package dev.tidemark.flink.internals;

import static dev.tidemark.flink.internals.Reflection.get;
import static org.apache.flink.core.memory.MemoryUtils.UNSAFE;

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
@SuppressWarnings("removal")
final class PojoCopier implements Copier {
  private record Part(long offset, Width width, Copier copier) {}

  private enum Width {
    ONE,
    TWO,
    FOUR,
    EIGHT,
    SHARED,
    COPIED;

    static Width of(Class<?> type, Copier copier) {
      return switch (type.getName()) {
        case "boolean", "byte" -> ONE;
        case "char", "short" -> TWO;
        case "int", "float" -> FOUR;
        case "long", "double" -> EIGHT;
        default -> copier.equals(Copiers.SHARED) ? SHARED : COPIED;
      };
    }
  }

  private final TypeSerializer<Object> flinks;
  private final Class<?> type;
  private final Part[] parts;
  private final Constructor<?> constructor;

  private PojoCopier(TypeSerializer<Object> flinks, Constructor<?> constructor, List<Part> parts) {
    this.flinks = flinks;
    this.constructor = constructor;
    this.type = constructor.getDeclaringClass();
    this.parts = parts.toArray(Part[]::new);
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
    List<Part> parts = new ArrayList<>();
    fields.forEach(
        (field, copier) ->
            parts.add(
                new Part(
                    UNSAFE.objectFieldOffset(field), Width.of(field.getType(), copier), copier)));
    return new PojoCopier(serializer, constructor, parts);
  }

  @Override
  public @Nullable Object copy(@Nullable Object from) {
    if (from == null || from.getClass() != type) {
      return flinks.copy(from);
    }
    Object to = Copiers.newInstance(constructor);
    for (Part part : parts) {
      long at = part.offset;
      if (part.width == Width.EIGHT) {
        UNSAFE.putLong(to, at, UNSAFE.getLong(from, at));
      } else if (part.width == Width.SHARED) {
        UNSAFE.putObject(to, at, UNSAFE.getObject(from, at));
      } else if (part.width == Width.COPIED) {
        Object value = UNSAFE.getObject(from, at);
        UNSAFE.putObject(to, at, value == null ? null : part.copier.copy(value));
      } else if (part.width == Width.FOUR) {
        UNSAFE.putInt(to, at, UNSAFE.getInt(from, at));
      } else if (part.width == Width.TWO) {
        UNSAFE.putShort(to, at, UNSAFE.getShort(from, at));
      } else {
        UNSAFE.putByte(to, at, UNSAFE.getByte(from, at));
      }
    }
    return to;
  }
}
