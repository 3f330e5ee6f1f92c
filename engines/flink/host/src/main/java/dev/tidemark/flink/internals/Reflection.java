package dev.tidemark.flink.internals;

import dev.tidemark.sim.spi.EngineFailure;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.objenesis.ObjenesisHelper;

/** Reaches private fields. A missing one means another version of Flink, never the job's fault. */
@SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
final class Reflection {
  private static final ClassValue<Map<String, Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private static final ClassValue<Map<String, Method>> METHODS =
      new ClassValue<>() {
        @Override
        protected Map<String, Method> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private Reflection() {}

  static <T> T get(Object owner, String name) {
    return read(field(owner instanceof Class<?> type ? type : owner.getClass(), name), owner);
  }

  static <T> T read(Field field, Object owner) {
    try {
      return (T) field.get(owner);
    } catch (IllegalAccessException e) {
      throw new EngineFailure("Flink's field " + field.getName() + " cannot be read.", e);
    }
  }

  /** Calls a public method of a library that only the job's loader has. */
  static <T> T call(Object owner, String name, Object... arguments) {
    return invoke(method(owner.getClass(), name, arguments.length), owner, arguments);
  }

  static Method method(Class<?> type, String name, int arguments) {
    return METHODS
        .get(type)
        .computeIfAbsent(name + "/" + arguments, unused -> find(type, name, arguments));
  }

  private static Method find(Class<?> type, String name, int arguments) {
    for (Method method : type.getMethods()) {
      if (method.getName().equals(name) && method.getParameterCount() == arguments) {
        method.setAccessible(true);
        return method;
      }
    }
    throw new EngineFailure(type.getName() + " has no method " + name + ".");
  }

  /** Throws what the method does. */
  static <T> T invoke(Method method, Object owner, Object... arguments) {
    try {
      return (T) method.invoke(owner, arguments);
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      if (e.getCause() instanceof RuntimeException own) {
        throw own;
      }
      throw new EngineFailure(method + " cannot be called.", e);
    }
  }

  static void set(Object owner, String name, @Nullable Object value) {
    try {
      field(owner.getClass(), name).set(owner, value);
    } catch (IllegalAccessException e) {
      throw new EngineFailure("Flink's field " + name + " cannot be set.", e);
    }
  }

  /** An instance on which no constructor has run. */
  static <T> T blank(Class<T> type) {
    return ObjenesisHelper.newInstance(type);
  }

  static Field field(Class<?> type, String name) {
    return FIELDS.get(type).computeIfAbsent(name, unused -> find(type, name));
  }

  private static Field find(Class<?> type, String name) {
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      for (Field field : owner.getDeclaredFields()) {
        if (field.getName().equals(name)) {
          field.setAccessible(true);
          return field;
        }
      }
    }
    throw new EngineFailure(type.getName() + " has no field " + name + " in this Flink.");
  }
}
