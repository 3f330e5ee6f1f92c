package dev.tidemark.flink.sketch;

import dev.tidemark.flink.bind.TypeParts;
import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.Temporal;
import java.util.Collection;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.TypeUtils;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.java.typeutils.MapTypeInfo;
import org.apache.flink.api.java.typeutils.TupleTypeInfoBase;

/** The fields that JSON would have for a type, named as a spec names them. */
final class Fields {
  private static final int MOST_DEPTH = 4;
  private static final int ITEMS = 2;

  private final Map<String, String> types = new LinkedHashMap<>();

  private Fields() {}

  /** None if the elements are text, bytes or trees. A lone number has the name {@code ""}. */
  static Map<String, String> of(TypeInformation<?> elements) {
    Fields fields = new Fields();
    if (!isUntyped(elements.getTypeClass())) {
      fields.add("", elements);
    }
    return fields.types;
  }

  static boolean isUntyped(Class<?> type) {
    return type == String.class
        || type == byte[].class
        || type == Object.class
        || Map.class.isAssignableFrom(type)
        || type.getSimpleName().matches("(Json|Object)Node|(JSON|Json)Object");
  }

  private void add(String name, TypeInformation<?> type) {
    if (type.getClass().getSimpleName().equals("InternalTypeInfo")) {
      Columns.addTo(types, type);
    } else if (TypeParts.optionalOf(type).isPresent()) {
      add(name, TypeParts.optionalOf(type).get());
    } else if (TypeParts.itemsOf(type).isPresent() && !name.isEmpty()) {
      for (int index = 0; index < ITEMS; index++) {
        add(name + "[" + index + "]", TypeParts.itemsOf(type).get());
      }
    } else if (type instanceof MapTypeInfo<?, ?> map) {
      if (map.getKeyTypeInfo().getTypeClass() == String.class) {
        add(inside(name, "a"), map.getValueTypeInfo());
      }
    } else if (type instanceof TupleTypeInfoBase<?> tuple) {
      for (int field = 0; field < tuple.getArity(); field++) {
        add(inside(name, tuple.getFieldNames()[field]), tuple.getTypeAt(field));
      }
    } else {
      add(name, type.getTypeClass(), "", 0);
    }
  }

  private void add(String name, Type generic, String pattern, int depth) {
    Class<?> type = Objects.requireNonNullElse(TypeUtils.getRawType(generic, null), Object.class);
    if (type.isEnum()) {
      types.put(
          name,
          Stream.of(type.getEnumConstants())
              .map(each -> ((Enum<?>) each).name())
              .toList()
              .toString());
    } else if (Temporal.class.isAssignableFrom(type) || Date.class.isAssignableFrom(type)) {
      types.put(name, ("time " + (pattern.isEmpty() ? usualPattern(type) : pattern)).strip());
    } else if (Collection.class.isAssignableFrom(type)
        || (type.isArray() && type != byte[].class)) {
      Type item = type.isArray() ? type.getComponentType() : argument(generic, 0);
      for (int index = 0; index < ITEMS && depth < MOST_DEPTH; index++) {
        add(name + "[" + index + "]", item, pattern, depth + 1);
      }
    } else if (Map.class.isAssignableFrom(type)) {
      if (argument(generic, 0) == String.class && depth < MOST_DEPTH) {
        add(inside(name, "a"), argument(generic, 1), pattern, depth + 1);
      }
    } else if (type.getModule().isNamed() || isUntyped(type)) {
      types.put(name, type.getSimpleName());
    } else if (depth < MOST_DEPTH) {
      for (Field field : Contents.instanceFields(type)) {
        if (annotation(field, "JsonIgnore").isEmpty()
            && !Modifier.isTransient(field.getModifiers())
            && !field.isSynthetic()) {
          String own =
              attribute(field, "value", "JsonProperty", "SerializedName")
                  .or(() -> attribute(field, "name", "JSONField"))
                  .orElse(field.getName());
          add(
              inside(name, own),
              field.getGenericType(),
              attribute(field, "pattern", "JsonFormat").orElse(""),
              depth + 1);
        }
      }
    }
  }

  static String inside(String outer, String name) {
    return outer.isEmpty() ? name : outer + "." + name;
  }

  private static String usualPattern(Class<?> type) {
    return type == LocalDateTime.class
        ? "yyyy-MM-dd'T'HH:mm:ss.SSS"
        : type == LocalDate.class ? "yyyy-MM-dd" : "";
  }

  private static Type argument(Type generic, int index) {
    return generic instanceof ParameterizedType type && index < type.getActualTypeArguments().length
        ? type.getActualTypeArguments()[index]
        : String.class;
  }

  /** Jackson and Gson are in the job's jar, perhaps relocated, so they are known only by name. */
  private static Optional<Annotation> annotation(Field field, String... names) {
    return Stream.of(field.getAnnotations())
        .filter(each -> List.of(names).contains(each.annotationType().getSimpleName()))
        .findFirst();
  }

  private static Optional<String> attribute(Field field, String attribute, String... annotations) {
    Annotation found = annotation(field, annotations).orElse(null);
    try {
      Object value = found == null ? "" : found.annotationType().getMethod(attribute).invoke(found);
      return Optional.of(value.toString()).filter(text -> !text.isEmpty());
    } catch (ReflectiveOperationException anotherLibrarys) {
      return Optional.empty();
    }
  }
}
