package dev.tidemark.guard;

import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** Reads what Flink and its connectors have no accessors for. */
final class Fields {
  private Fields() {}

  /** Null also if the owner has no such field. */
  static @Nullable Object field(@Nullable Object owner, String name) {
    for (Class<?> type = owner == null ? null : owner.getClass();
        type != null;
        type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getName().equals(name) && field.trySetAccessible()) {
          try {
            return field.get(owner);
          } catch (IllegalAccessException e) {
            throw new IllegalStateException(field + " was made accessible", e);
          }
        }
      }
    }
    return null;
  }
}
