package dev.tidemark.flink.kafka.standin;

import dev.tidemark.flink.bind.TypeParts;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.CompositeType;
import org.apache.flink.api.java.tuple.Tuple;
import org.apache.flink.api.java.typeutils.MapTypeInfo;
import org.apache.flink.api.java.typeutils.PojoTypeInfo;
import org.apache.flink.api.java.typeutils.RowTypeInfo;
import org.apache.flink.api.java.typeutils.TupleTypeInfoBase;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonParser;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonToken;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.node.TextNode;
import org.apache.flink.types.RowKind;
import org.apache.flink.types.RowUtils;
import org.jspecify.annotations.Nullable;

/**
 * Makes an element from JSON by its type information, where its class does not say what it holds.
 * That is so for rows, tuples and Scala's classes. Jackson makes the parts whose classes do.
 */
final class ElementMaker {
  private final ObjectMapper mapper;

  ElementMaker(ObjectMapper mapper) {
    this.mapper = mapper;
  }

  static boolean isNeededFor(TypeInformation<?> type) {
    return type instanceof TupleTypeInfoBase<?>
        || type instanceof MapTypeInfo<?, ?>
        || TypeParts.itemsOf(type).isPresent()
        || TypeParts.optionalOf(type).isPresent()
        || (type instanceof PojoTypeInfo<?> pojo
            && IntStream.range(0, pojo.getArity())
                .anyMatch(field -> hasARow(pojo.getTypeAt(field))));
  }

  /** A POJO's own fields declare the parts of its tuples and lists, but not those of a row. */
  private static boolean hasARow(TypeInformation<?> type) {
    return type instanceof RowTypeInfo
        || TypeParts.itemsOf(type).filter(ElementMaker::hasARow).isPresent()
        || (type instanceof CompositeType<?> parts
            && IntStream.range(0, parts.getArity()).anyMatch(at -> hasARow(parts.getTypeAt(at))));
  }

  /** The parser is on the first token of the value, and is left on its last. */
  @Nullable Object make(TypeInformation<?> type, JsonParser json)
      throws IOException, ReflectiveOperationException {
    TypeInformation<?> optional = TypeParts.optionalOf(type).orElse(null);
    if (optional != null) {
      return option(type, make(optional, json));
    } else if (json.hasToken(JsonToken.VALUE_NULL)) {
      return null;
    } else if (!isNeededFor(type)) {
      return mapper.readValue(json, type.getTypeClass());
    }
    TypeInformation<?> items = TypeParts.itemsOf(type).orElse(null);
    if (!json.hasToken(items == null ? JsonToken.START_OBJECT : JsonToken.START_ARRAY)) {
      throw new IOException("%s is no %s".formatted(json.getText(), type));
    } else if (items != null) {
      return collection(type.getTypeClass(), items, json);
    }
    return type instanceof MapTypeInfo<?, ?> map
        ? map(map, json)
        : composite((CompositeType<?>) type, json);
  }

  private static Object option(TypeInformation<?> type, @Nullable Object value)
      throws ReflectiveOperationException {
    return type.getTypeClass().getMethod("apply", Object.class).invoke(null, value);
  }

  private Object composite(CompositeType<?> type, JsonParser json)
      throws IOException, ReflectiveOperationException {
    String[] names = type.getFieldNames();
    @Nullable Object[] values = new Object[names.length];
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      int at = Arrays.asList(names).indexOf(name);
      if (at < 0) {
        throw new IOException("%s has no field '%s'".formatted(type, name));
      }
      json.nextToken();
      values[at] = make(type.getTypeAt(at), json);
    }
    for (int at = 0; at < names.length; at++) {
      if (values[at] == null && TypeParts.optionalOf(type.getTypeAt(at)).isPresent()) {
        values[at] = option(type.getTypeAt(at), null);
      }
    }
    Class<?> made = type.getTypeClass();
    if (type instanceof RowTypeInfo) {
      // As Flink's own serializer makes it, so that a function may ask by name or by position.
      LinkedHashMap<String, Integer> positions = new LinkedHashMap<>();
      Stream.of(names).forEach(name -> positions.put(name, positions.size()));
      return RowUtils.createRowWithNamedPositions(RowKind.INSERT, values, positions);
    } else if (type instanceof PojoTypeInfo<?> pojo) {
      return filled(made.getConstructor().newInstance(), pojo, values);
    } else if (Tuple.class.isAssignableFrom(made)) {
      Tuple tuple = (Tuple) made.getConstructor().newInstance();
      IntStream.range(0, values.length).forEach(at -> tuple.setField(values[at], at));
      return tuple;
    }
    return constructed(made, values);
  }

  private static Object filled(Object made, PojoTypeInfo<?> pojo, @Nullable Object[] values)
      throws IllegalAccessException {
    for (int at = 0; at < values.length; at++) {
      Field field = pojo.getPojoFieldAt(at).getField();
      if (values[at] != null) {
        field.setAccessible(true);
        field.set(made, values[at]);
      }
    }
    return made;
  }

  /** A case class takes its fields in their order. A number that the record lacks is zero. */
  private static Object constructed(Class<?> caseClass, @Nullable Object[] values)
      throws ReflectiveOperationException {
    Constructor<?> primary =
        Stream.of(caseClass.getConstructors())
            .filter(each -> each.getParameterCount() == values.length)
            .findFirst()
            .orElseThrow(() -> new NoSuchMethodException(caseClass.getName() + ".<init>"));
    for (int at = 0; at < values.length; at++) {
      if (values[at] == null) {
        values[at] = Array.get(Array.newInstance(primary.getParameterTypes()[at], 1), 0);
      }
    }
    return primary.newInstance(values);
  }

  private Map<Object, @Nullable Object> map(MapTypeInfo<?, ?> type, JsonParser json)
      throws IOException, ReflectiveOperationException {
    Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      json.nextToken();
      entries.put(
          mapper.treeToValue(new TextNode(name), type.getKeyTypeInfo().getTypeClass()),
          make(type.getValueTypeInfo(), json));
    }
    return entries;
  }

  private Object collection(Class<?> made, TypeInformation<?> items, JsonParser json)
      throws IOException, ReflectiveOperationException {
    List<@Nullable Object> values = new ArrayList<>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      values.add(make(items, json));
    }
    if (made.isArray()) {
      return values.toArray((Object[]) Array.newInstance(made.getComponentType(), values.size()));
    }
    return made.isInstance(values) ? values : ScalaValues.collection(made, values);
  }
}
