package dev.tidemark.explain.evidence;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job's objects as text that is equal when their contents are. It reads fields and calls none of
 * the job's code, whose {@code toString} may be missing, partial, or have effects.
 */
final class ObjectText {
  private static final int MAX_DEPTH = 4;
  private static final int MAX_ELEMENTS = 200;

  /** Their fields are the engine's business, and no user's state. */
  private static final List<String> ENGINES =
      List.of("org.apache.flink.", "dev.tidemark.toolkit.", "dev.tidemark.guard.");

  /**
   * Flink SQL encodes and decodes these when they are first used, and keeps both forms. Their
   * {@code toString} is Flink's, and gives the value.
   */
  private static final Set<String> LAZY_VALUES =
      Set.of(
          "org.apache.flink.table.data.binary.BinaryStringData",
          "org.apache.flink.table.data.DecimalData");

  private ObjectText() {}

  static String of(@Nullable Object value) {
    return of(value, MAX_DEPTH);
  }

  private static String of(@Nullable Object value, int depth) {
    if (value instanceof byte[] bytes) {
      return HexFormat.of().formatHex(bytes, 0, Math.min(bytes.length, MAX_ELEMENTS));
    }
    if (value == null || isScalar(value)) {
      return value instanceof Enum<?> constant ? constant.name() : String.valueOf(value);
    }
    if (depth == 0 || value.getClass().getName().startsWith("org.apache.avro.Schema")) {
      return "…";
    }
    if (isContainer(value)) {
      return elements(value, depth - 1).toString();
    }
    return fieldsOf(value)
        .filter(ObjectText::isContent)
        .map(field -> field.getName() + "=" + of(read(field, value), depth - 1))
        .collect(Collectors.joining(", ", value.getClass().getSimpleName() + "{", "}"));
  }

  /** Protobuf memoizes a message's size and hash when it is first asked for them. */
  private static boolean isContent(Field field) {
    return !Modifier.isStatic(field.getModifiers()) && !field.getName().startsWith("memoized");
  }

  /** A field that holds a value or a JDK collection, and not Flink's state. */
  record PlainField(String name, boolean collection) {}

  /**
   * What each such field holds. A zero or a false is what a new object has, and counts as nothing.
   */
  static Map<PlainField, List<String>> plainFields(Object function) {
    Map<PlainField, List<String>> fields = new LinkedHashMap<>();
    fieldsOf(function)
        .filter(ObjectText::isUsers)
        .forEach(
            field -> {
              Object value = read(field, function);
              if (value != null && isContainer(value) && !value.getClass().isArray()) {
                fields.put(new PlainField(field.getName(), true), elements(value, MAX_DEPTH - 1));
              } else if (value != null
                  && isScalar(value)
                  && !Modifier.isFinal(field.getModifiers())) {
                String text = of(value);
                fields.put(
                    new PlainField(field.getName(), false),
                    text.matches("0|0.0|false") ? List.of() : List.of(text));
              }
            });
    return fields;
  }

  /** Whether one of the function's own fields is a handle on Flink's state. */
  static boolean holdsState(Object function) {
    return fieldsOf(function)
        .filter(ObjectText::isUsers)
        .map(field -> field.getType().getName())
        .anyMatch(
            type ->
                type.startsWith("org.apache.flink.api.common.state.") && type.endsWith("State"));
  }

  private static boolean isUsers(Field field) {
    return ENGINES.stream().noneMatch(field.getDeclaringClass().getName()::startsWith);
  }

  private static boolean isScalar(Object value) {
    Class<?> type = value.getClass();
    boolean ofJdk = type.getName().startsWith("java.");
    return value instanceof Enum<?>
        || (ofJdk && (value instanceof Comparable<?> || value instanceof Number))
        || type.getName().equals("org.apache.avro.util.Utf8")
        || LAZY_VALUES.contains(type.getName());
  }

  private static boolean isContainer(Object value) {
    return value.getClass().isArray()
        || (value.getClass().getName().startsWith("java.")
            && (value instanceof Collection<?> || value instanceof Map<?, ?>));
  }

  private static List<String> elements(Object container, int depth) {
    Stream<String> texts;
    if (container instanceof Map<?, ?> map) {
      texts =
          map.entrySet().stream()
              .map(e -> of(e.getKey(), depth) + "=" + of(e.getValue(), depth))
              .sorted();
    } else if (container instanceof Collection<?> all) {
      texts = all.stream().map(each -> of(each, depth));
      texts = all instanceof List<?> ? texts : texts.sorted();
    } else {
      texts =
          IntStream.range(0, Array.getLength(container))
              .mapToObj(i -> of(Array.get(container, i), depth));
    }
    return texts.limit(MAX_ELEMENTS).toList();
  }

  /** The JDK's own classes do not open their fields. */
  private static Stream<Field> fieldsOf(Object value) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
      if (!type.getModule().isNamed()) {
        fields.addAll(List.of(type.getDeclaredFields()));
      }
    }
    return fields.stream().filter(field -> !field.isSynthetic());
  }

  private static @Nullable Object read(Field field, Object owner) {
    try {
      field.setAccessible(true);
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(field + " is in no module, and yet cannot be read", e);
    }
  }
}
