package dev.tidemark.determinism.hooks;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.jar.Attributes;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's private caches, which must be emptied of what a trial put there. This uses {@code
 * Unsafe}, since a JVM launched without our flags opens none of the JDK's packages.
 */
public final class JdkFields {
  private static final Class<?> TYPE;
  private static final Object UNSAFE;

  static {
    try {
      TYPE = Class.forName("sun.misc.Unsafe");
      Field instance = TYPE.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      UNSAFE = instance.get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This JDK's caches cannot be reset", e);
    }
  }

  private static final Method GET = method("getObject", Object.class, long.class);
  private static final Method PUT = method("putObject", Object.class, long.class, Object.class);
  private static final Method OFFSET = method("objectFieldOffset", Field.class);
  private static final Method STATIC_BASE = method("staticFieldBase", Field.class);
  private static final Method STATIC_OFFSET = method("staticFieldOffset", Field.class);
  private static final Method COPY =
      method("copyMemory", Object.class, long.class, Object.class, long.class, long.class);
  private static final long BYTES_OFFSET =
      (Integer) Objects.requireNonNull(call(method("arrayBaseOffset", Class.class), byte[].class));
  private static final Object ENUM_CONSTANTS = locate(OFFSET, field(Class.class, "enumConstants"));
  private static final Object ENUM_DIRECTORY =
      locate(OFFSET, field(Class.class, "enumConstantDirectory"));

  private JdkFields() {}

  /** {@code Class} caches an enum's constants, and must drop them when they are made anew. */
  static void forgetConstants(Class<?> enumType) {
    call(PUT, enumType, ENUM_CONSTANTS, null);
    call(PUT, enumType, ENUM_DIRECTORY, null);
  }

  /** Reads a static field that holds a reference, without initialising its class. */
  public static Supplier<@Nullable Object> reader(Field field) {
    Object base = locate(STATIC_BASE, field);
    Object offset = locate(STATIC_OFFSET, field);
    return () -> call(GET, base, offset);
  }

  /** Reads an instance field. */
  public static @Nullable Object read(Field field, Object owner) {
    String type = field.getType().getName();
    Method get =
        field.getType().isPrimitive()
            ? method(
                "get" + Character.toUpperCase(type.charAt(0)) + type.substring(1),
                Object.class,
                long.class)
            : GET;
    return call(get, owner, locate(OFFSET, field));
  }

  /** Where an instance field lies in its objects. */
  public static long offsetOf(Field field) {
    return (Long) locate(OFFSET, field);
  }

  /** One of {@code Unsafe}'s getters, which takes an object and an offset. */
  public static MethodHandle readerAtOffsets(String getter) {
    try {
      return MethodHandles.publicLookup()
          .unreflect(method(getter, Object.class, long.class))
          .bindTo(UNSAFE);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot call Unsafe." + getter, e);
    }
  }

  /** Has a manifest's attributes keep their lines in another map. */
  public static void replaceMapOf(Attributes attributes, Map<Object, Object> lines) {
    call(PUT, attributes, locate(OFFSET, field(Attributes.class, "map")), lines);
  }

  /** Reads a field of type {@code int} from the objects that it is given. */
  public static ToIntFunction<Object> intReader(Class<?> owner, String name) {
    Object offset = locate(OFFSET, field(owner, name));
    Method get = method("getInt", Object.class, long.class);
    return object -> (Integer) Objects.requireNonNull(call(get, object, offset));
  }

  public static void writeMemory(long address, byte[] bytes) {
    call(COPY, bytes, BYTES_OFFSET, null, address, (long) bytes.length);
  }

  public static byte[] readMemory(long address, int length) {
    byte[] bytes = new byte[length];
    call(COPY, null, address, bytes, BYTES_OFFSET, (long) length);
    return bytes;
  }

  /** Whether each look-up moves an entry of the map. */
  @SuppressWarnings("NonApiType")
  public static boolean ordersByAccess(LinkedHashMap<?, ?> map) {
    return Boolean.TRUE.equals(read(field(LinkedHashMap.class, "accessOrder"), map));
  }

  static @Nullable Object read(Class<?> owner, String staticField) {
    return reader(field(owner, staticField)).get();
  }

  static void setFalse(Class<?> owner, String staticField) {
    set(field(owner, staticField), "putBoolean", false);
  }

  static void setShort(Class<?> owner, String staticField, short value) {
    set(field(owner, staticField), "putShort", value);
  }

  static void setLong(Class<?> owner, String staticField, long value) {
    set(field(owner, staticField), "putLong", value);
  }

  private static void set(Field field, String setter, Object value) {
    Method put = method(setter, Object.class, long.class, field.getType());
    call(put, locate(STATIC_BASE, field), locate(STATIC_OFFSET, field), value);
  }

  private static Object locate(Method how, Field field) {
    return Objects.requireNonNull(call(how, field));
  }

  private static @Nullable Object call(Method method, @Nullable Object... arguments) {
    try {
      return method.invoke(UNSAFE, arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot call " + method, e);
    }
  }

  private static Method method(String name, Class<?>... parameters) {
    try {
      return TYPE.getMethod(name, parameters);
    } catch (NoSuchMethodException e) {
      throw new LinkageError("This JDK lacks Unsafe." + name, e);
    }
  }

  private static Field field(Class<?> owner, String name) {
    try {
      return owner.getDeclaredField(name);
    } catch (NoSuchFieldException e) {
      throw new LinkageError("This JDK lacks " + owner.getName() + "." + name, e);
    }
  }
}
