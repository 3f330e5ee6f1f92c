package dev.tidemark.determinism.statics;

import dev.tidemark.determinism.hooks.JdkFields;
import dev.tidemark.determinism.hooks.Statics;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads fields without running any code of their classes. */
final class Fields {
  private static final String SCALA_OBJECT = "MODULE$";

  private static final ClassValue<List<Field>> OF_INSTANCES =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
              .filter(field -> !isStatic(field))
              .toList();
        }
      };

  private Fields() {}

  /** The instance fields of the class, with those that it inherits. */
  static List<Field> ofInstances(Class<?> type) {
    return OF_INSTANCES.get(type);
  }

  static boolean isStatic(Field field) {
    return Modifier.isStatic(field.getModifiers());
  }

  static boolean isJdk(Class<?> type) {
    return type.getModule().isNamed();
  }

  /** As {@code Job$Parser.DAY}. */
  static String nameOf(Class<?> declaring, String field) {
    return declaring.getName().replaceFirst(".*[.]", "") + "." + field;
  }

  /** Whether all instances of the class sit in its static fields: an enum, or a Scala object. */
  static boolean isSingleton(Class<?> type) {
    return Enum.class.isAssignableFrom(type)
        || (type.getName().endsWith("$")
            && Arrays.stream(type.getDeclaredFields()).anyMatch(Fields::holdsAnInstance));
  }

  private static boolean holdsAnInstance(Field field) {
    return field.isEnumConstant() || field.getName().equals(SCALA_OBJECT);
  }

  /** The value of a static field, or the values of a singleton's field in all its instances. */
  static List<@Nullable Object> valuesOf(Field field) {
    List<@Nullable Object> values = new ArrayList<>();
    if (isStatic(field)) {
      values.add(valueOf(Statics.holderOf(field), null));
      return values;
    }
    Class<?> declaring = field.getDeclaringClass();
    boolean isConstantsBody = Enum.class.isAssignableFrom(declaring) && !declaring.isEnum();
    for (Field each :
        (isConstantsBody ? declaring.getSuperclass() : declaring).getDeclaredFields()) {
      Object instance = holdsAnInstance(each) ? valueOf(each, null) : null;
      if (declaring.isInstance(instance)) {
        values.add(valueOf(field, instance));
      }
    }
    return values;
  }

  /** Only what a lambda or a record of the JDK's holds may be out of reach. */
  static boolean isReadable(Field field) {
    Class<?> declaring = field.getDeclaringClass();
    return !(declaring.isHidden() || declaring.isRecord()) || field.trySetAccessible();
  }

  /** A primitive value counts as null, since it reaches nothing. */
  static @Nullable Object valueOf(Field field, @Nullable Object owner) {
    return field.getType().isPrimitive() ? null : read(field, owner);
  }

  static @Nullable Object read(Field field, @Nullable Object owner) {
    if (owner != null && !field.trySetAccessible()) {
      return JdkFields.read(field, owner);
    }
    try {
      field.setAccessible(true);
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " is accessible, and yet cannot be read", e);
    }
  }
}
