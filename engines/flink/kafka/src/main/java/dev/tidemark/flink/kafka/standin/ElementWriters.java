package dev.tidemark.flink.kafka.standin;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonGenerator;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.BeanDescription;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JavaType;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.JsonSerializer;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.SerializationConfig;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.SerializerProvider;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ser.Serializers;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/** Writes as JSON what an element stands for, where its fields would only show how it is stored. */
final class ElementWriters extends Serializers.Base {
  private interface Writer {
    void write(Object value, JsonGenerator json, SerializerProvider others)
        throws IOException, ReflectiveOperationException;
  }

  @Override
  public @Nullable JsonSerializer<?> findSerializer(
      SerializationConfig config, JavaType type, BeanDescription description) {
    Class<?> written = type.getRawClass();
    if (written == Row.class) {
      return serializer((row, json, others) -> write((Row) row, List.of(), json, others));
    } else if (AvroElements.isGenericRecord(written)) {
      return serializer((record, json, others) -> json.writeRawValue(record.toString()));
    }
    return ScalaValues.holdsItems(written) ? serializer(ElementWriters::writeItems) : null;
  }

  private static JsonSerializer<Object> serializer(Writer writer) {
    return new JsonSerializer<>() {
      @Override
      public void serialize(Object value, JsonGenerator json, SerializerProvider others)
          throws IOException {
        try {
          writer.write(value, json, others);
        } catch (ReflectiveOperationException e) {
          throw new IOException(e);
        }
      }
    };
  }

  /**
   * @param declared the names that its type gives. Without them it has its own, or f0, f1 and so on
   */
  static void write(Row row, List<String> declared, JsonGenerator json, SerializerProvider others)
      throws IOException {
    Set<String> own = row.getFieldNames(true);
    json.writeStartObject();
    if (own != null && (declared.isEmpty() || row.getFieldNames(false) != null)) {
      for (String name : own) {
        others.defaultSerializeField(name, row.getField(name), json);
      }
    } else {
      for (int at = 0; at < row.getArity(); at++) {
        String name = at < declared.size() ? declared.get(at) : "f" + at;
        others.defaultSerializeField(name, row.getField(at), json);
      }
    }
    json.writeEndObject();
  }

  private static void writeItems(Object holder, JsonGenerator json, SerializerProvider others)
      throws IOException, ReflectiveOperationException {
    List<Object> items = ScalaValues.itemsOf(holder);
    others.defaultSerializeValue(
        ScalaValues.isOption(holder.getClass()) ? (items.isEmpty() ? null : items.get(0)) : items,
        json);
  }
}
