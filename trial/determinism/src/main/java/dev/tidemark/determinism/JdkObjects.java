package dev.tidemark.determinism;

import java.lang.reflect.Field;
import java.nio.Buffer;
import java.text.DateFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What the JDK's objects hold. Only the JDK's classes are asked, so none of the job's code runs.
 */
final class JdkObjects {
  /** The private fields that move when an element is added, even if it is then removed. */
  private static final Set<String> MODIFICATION_COUNTS = Set.of("modCount", "tail");

  /** The private fields in which a set or a view has the collection that it stands for. */
  private static final Set<String> BACKING = Set.of("map", "m", "c");

  private static final ClassValue<List<Field>> COLLECTION_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return ObjectGraph.instanceFields(type)
              .filter(field -> field.getDeclaringClass().getPackageName().equals("java.util"))
              .filter(
                  field ->
                      (field.getType() == int.class ? MODIFICATION_COUNTS : BACKING)
                          .contains(field.getName()))
              .filter(Field::trySetAccessible)
              .toList();
        }
      };

  private JdkObjects() {}

  static boolean isJdk(Class<?> type) {
    return type.getModule().isNamed();
  }

  static boolean isConcurrent(Object value) {
    return value.getClass().getName().matches(".*(Concurrent|Synchronized|Hashtable|Properties).*");
  }

  /** A number that changes with the size or the value of the object, or 0 if it has neither. */
  static long summary(@Nullable Object value) {
    if (value == null || !isJdk(value.getClass()) || isView(value)) {
      return 0;
    } else if (value instanceof Map<?, ?> map) {
      return map.size();
    } else if (value instanceof Collection<?> all) {
      return all.size();
    } else if (value instanceof DateFormat format) {
      return format.getCalendar().hashCode();
    } else if (value instanceof Number number) {
      return number.longValue();
    } else if (value instanceof AtomicBoolean flag) {
      return flag.get() ? 1 : 0;
    } else if (value instanceof AtomicReference<?> reference) {
      return System.identityHashCode(reference.get());
    } else if (value instanceof Buffer buffer) {
      return buffer.position() + 31L * buffer.limit() + summary(arrayOf(buffer));
    } else if (value instanceof BitSet || value.getClass() == Date.class) {
      return value.hashCode();
    }
    Class<?> element = value.getClass().getComponentType();
    return element != null && element.isPrimitive() ? Arrays.deepHashCode(new Object[] {value}) : 0;
  }

  private static @Nullable Object arrayOf(Buffer buffer) {
    return buffer.hasArray() ? buffer.array() : null;
  }

  /** The fields that a class has from the JDK's collections, if this JVM lets them be read. */
  static List<Field> collectionFields(Class<?> type) {
    return COLLECTION_FIELDS.get(type);
  }

  /**
   * The first elements of a container, or a map's values. A concurrent queue shows none: it hands
   * each to one taker at a time, as a pool does.
   */
  static List<@Nullable Object> elements(Object value, int most) {
    List<@Nullable Object> elements = new ArrayList<>();
    if (isView(value) || (value instanceof Queue<?> && isOfConcurrencyPackage(value.getClass()))) {
      return elements;
    }
    if (value instanceof Map<?, ?> map) {
      map.values().stream().limit(most).forEach(elements::add);
    } else if (value instanceof Collection<?> all) {
      all.stream().limit(most).forEach(elements::add);
    } else if (value instanceof AtomicReference<?> reference) {
      elements.add(reference.get());
    } else if (value instanceof Optional<?> optional) {
      elements.add(optional.orElse(null));
    }
    return elements;
  }

  static boolean isOfConcurrencyPackage(Class<?> type) {
    return type.getName().startsWith("java.util.concurrent.");
  }

  /** It may stand for a collection of the job's, or for one that has changed under it. */
  private static boolean isView(Object value) {
    String name = value.getClass().getName();
    return name.contains("Unmodifiable") || name.contains("SubList");
  }
}
