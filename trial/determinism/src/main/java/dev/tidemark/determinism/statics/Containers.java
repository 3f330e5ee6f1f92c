package dev.tidemark.determinism.statics;

import dev.tidemark.determinism.hooks.JdkFields;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Opens the collections that nobody can change. Only the JDK's code runs, and never the job's. */
final class Containers {
  private static final Pattern IMMUTABLE =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections\\$|Collections\\$(Empty|Singleton|CopiesList))");

  private static final Pattern VIEW = Pattern.compile("java\\.util\\.Collections\\$Unmodifiable");

  /** Reading one of these changes nothing in it. */
  private static final Pattern PLAIN =
      Pattern.compile(
          "java\\.util\\.(Arrays\\$ArrayList|(Array|Linked)List|(Enum|Hash|LinkedHash|Tree)Map"
              + "|(Hash|LinkedHash|Tree|RegularEnum|JumboEnum)Set|concurrent\\.ConcurrentHashMap)");

  /** Guava's and Scala's, but for those that compute their elements on demand. */
  private static final Pattern OF_LIBRARY =
      Pattern.compile(
          "com\\.google\\.common\\.collect\\.\\w*Immutable"
              + "|(^|\\.)scala\\.collection\\.immutable\\.(?!Stream|LazyList)(?!.*(Builder|Iterator))");

  private Containers() {}

  /** What one of the JDK's immutable containers holds, or null for any other object. */
  static @Nullable List<@Nullable Object> heldBy(Object value) {
    String name = value.getClass().getName();
    if (value instanceof Optional<?> optional) {
      return Arrays.asList(new @Nullable Object[] {optional.orElse(null)});
    } else if (!(value instanceof Collection<?> || value instanceof Map<?, ?>)) {
      return null;
    } else if (IMMUTABLE.matcher(name).lookingAt()) {
      return elementsOf(value);
    }
    Object backing = VIEW.matcher(name).lookingAt() ? backingOf(value) : null;
    return backing == null ? null : asStorage(backing);
  }

  /**
   * Whether the class is a library's immutable collection. Its fields need not be final, and those
   * that are declared as arrays or collections are {@linkplain #storedIn its storage}.
   */
  static boolean isOfLibrary(Class<?> type) {
    return OF_LIBRARY.matcher(type.getName()).find();
  }

  /** What such a collection holds in a field of this declared type. */
  static List<@Nullable Object> storedIn(Class<?> declared, @Nullable Object value) {
    List<@Nullable Object> held = new ArrayList<>();
    if (declared.isArray()) {
      for (Object element : value instanceof Object[] array ? array : new Object[0]) {
        held.addAll(storedIn(declared.getComponentType(), element));
      }
    } else if (value != null
        && (Collection.class.isAssignableFrom(declared) || Map.class.isAssignableFrom(declared))) {
      held.addAll(asStorage(value));
    } else {
      held.add(value);
    }
    return held;
  }

  /**
   * A view does not let its holder change the collection behind it. Whoever else can must reach
   * that through another static field, which is then not inert.
   */
  private static List<@Nullable Object> asStorage(Object collection) {
    boolean isPlain =
        PLAIN.matcher(collection.getClass().getName()).matches()
            && !(collection instanceof LinkedHashMap<?, ?> map && JdkFields.ordersByAccess(map));
    return isPlain ? elementsOf(collection) : Arrays.asList(new @Nullable Object[] {collection});
  }

  private static @Nullable Object backingOf(Object view) {
    for (Field field : Fields.ofInstances(view.getClass())) {
      if (field.getName().equals(view instanceof Map<?, ?> ? "m" : "c")) {
        return Fields.valueOf(field, view);
      }
    }
    return null;
  }

  private static List<@Nullable Object> elementsOf(Object container) {
    List<@Nullable Object> elements = new ArrayList<>();
    if (container instanceof Map<?, ?> map) {
      map.forEach(
          (key, value) -> {
            elements.add(key);
            elements.add(value);
          });
    } else {
      elements.addAll((Collection<?>) container);
    }
    if (container instanceof SortedMap<?, ?> sorted) {
      elements.add(sorted.comparator());
    } else if (container instanceof SortedSet<?> sorted) {
      elements.add(sorted.comparator());
    }
    return elements;
  }
}
