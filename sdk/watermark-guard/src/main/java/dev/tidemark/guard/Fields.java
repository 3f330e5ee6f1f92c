package dev.tidemark.guard;

import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reaches what Flink has no accessors for. */
final class Fields {
  private Fields() {}

  /** Null also if the owner has no such field. */
  static @Nullable Object field(@Nullable Object owner, String name) {
    Field field = find(owner, name);
    try {
      return field == null ? null : field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " was made accessible", e);
    }
  }

  static boolean has(@Nullable Object owner, String name) {
    return find(owner, name) != null;
  }

  static void set(Object owner, String name, Object value) {
    try {
      Objects.requireNonNull(find(owner, name), name).set(owner, value);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(name + " was made accessible", e);
    }
  }

  private static @Nullable Field find(@Nullable Object owner, String name) {
    for (Class<?> type = owner == null ? null : owner.getClass();
        type != null;
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name) && field.trySetAccessible()) {
          return field;
        }
      }
    }
    return null;
  }
}
