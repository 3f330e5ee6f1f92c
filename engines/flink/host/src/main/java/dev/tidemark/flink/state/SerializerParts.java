package dev.tidemark.flink.state;

import dev.tidemark.flink.lineage.CellSerializer;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.jspecify.annotations.Nullable;

/** Finds the serializers in a serializer that are not Flink's, and the buffers that those hold. */
final class SerializerParts {
  private static final int DEEPEST_NESTING = 8;

  /** Enough for a buffer in a stream in an encoder. */
  private static final int DEEPEST_BUFFER = 3;

  private final List<TypeSerializer<?>> own = new ArrayList<>();

  SerializerParts(TypeSerializer<?> serializer) {
    findOwn(serializer, DEEPEST_NESTING);
  }

  private void findOwn(@Nullable Object part, int depth) {
    if (part instanceof TypeSerializer<?>[] several) {
      Arrays.stream(several).forEach(each -> findOwn(each, depth));
    } else if (part instanceof TypeSerializer<?> serializer && depth > 0) {
      if (serializer instanceof CellSerializer<?>
          || serializer.getClass().getName().startsWith("org.apache.flink.")) {
        fieldsOf(serializer).forEach(field -> findOwn(field, depth - 1));
      } else {
        own.add(serializer);
      }
    }
  }

  List<String> own() {
    return own.stream().map(serializer -> serializer.getClass().getName()).distinct().toList();
  }

  /** A hash of each buffer's contents, as they are now. */
  List<Integer> buffers() {
    List<Integer> hashes = new ArrayList<>();
    own.forEach(serializer -> addBuffers(serializer, DEEPEST_BUFFER, hashes));
    return hashes;
  }

  private static void addBuffers(@Nullable Object part, int depth, List<Integer> hashes) {
    if (part instanceof ByteBuffer buffer) {
      hashes.add(buffer.duplicate().clear().hashCode());
    } else if (part instanceof ByteArrayOutputStream stream) {
      hashes.add(Arrays.hashCode(stream.toByteArray()));
    } else if (part instanceof StringBuilder text) {
      hashes.add(text.toString().hashCode());
    } else if (part != null && part.getClass().isArray()) {
      if (part.getClass().getComponentType().isPrimitive()) {
        hashes.add(Arrays.deepHashCode(new Object[] {part}));
      }
    } else if (part != null && depth > 0) {
      fieldsOf(part).forEach(field -> addBuffers(field, depth - 1, hashes));
    }
  }

  /** The objects in its fields, but for those that the JDK's classes declare. */
  static List<Object> fieldsOf(Object owner) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Class<?> type = owner.getClass();
        !type.getModule().isNamed();
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          field.setAccessible(true);
          try {
            values.add(field.get(owner));
          } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
          }
        }
      }
    }
    return values.stream().filter(Objects::nonNull).toList();
  }
}
