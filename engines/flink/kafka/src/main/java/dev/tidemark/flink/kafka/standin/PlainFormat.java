package dev.tidemark.flink.kafka.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.sim.spi.EngineFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.flink.api.common.serialization.DeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.java.typeutils.RowTypeInfo;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.annotation.PropertyAccessor;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonGenerator;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.core.JsonParser;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectMapper;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.ObjectReader;
import org.apache.flink.shaded.jackson2.com.fasterxml.jackson.databind.SerializationFeature;
import org.apache.flink.types.Row;
import org.apache.flink.util.jackson.JacksonMapperFactory;
import org.jspecify.annotations.Nullable;

/**
 * The records of a connector with no schema. A string or a byte array is the record itself, and any
 * other element is a JSON object of its fields. This code is not the job's, so a record that does
 * not fit is never held against the job.
 */
final class PlainFormat implements DeserializationSchema<Object>, SerializationSchema<Object> {
  private static final long serialVersionUID = 1;

  private final TypeInformation<?> elements;
  private final boolean isMadeByType;
  private transient @Nullable ObjectMapper mapper;
  private transient @Nullable ObjectReader reader;

  PlainFormat(TypeInformation<?> elements) {
    this.elements = elements;
    isMadeByType = ElementMaker.isNeededFor(elements);
  }

  boolean isRaw() {
    return elements.getTypeClass() == String.class || elements.getTypeClass() == byte[].class;
  }

  /**
   * @param objects whether each record is a JSON object
   */
  Optional<String> whyUnreadable(boolean objects) {
    if (elements.getTypeClass() == Row.class && !(elements instanceof RowTypeInfo)) {
      return Optional.of(
          "its rows have no declared fields, so a stand-in cannot make them. Give the source its type, as in .returns(Types.ROW_NAMED(...)).");
    }
    try {
      if (!isRaw() && objects) {
        read("{}".getBytes(UTF_8));
      }
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "its elements, of %s, cannot be made from a JSON object. They must be strings, bytes, tuples, rows, Avro's records with 'format: avro', or of a class that is not abstract. For a number, a list or an enum, give the input a 'template'."
              .formatted(elements.getTypeClass()));
    }
  }

  @Override
  public Object deserialize(byte[] record) {
    if (isRaw()) {
      return elements.getTypeClass() == String.class ? new String(record, UTF_8) : record;
    }
    try {
      return read(record);
    } catch (IOException e) {
      throw new EngineFailure(
          "An input's record does not fit the fields of " + elements.getTypeClass(), e);
    }
  }

  @Override
  public byte[] serialize(Object element) {
    if (isRaw()) {
      return element instanceof String text ? text.getBytes(UTF_8) : (byte[]) element;
    }
    try {
      return element instanceof Row row && elements instanceof RowTypeInfo type
          ? written(row, type)
          : mapper().writeValueAsBytes(element);
    } catch (IOException e) {
      throw new EngineFailure("A row of " + element.getClass() + " cannot be written as JSON", e);
    }
  }

  private ObjectMapper mapper() {
    if (mapper == null) {
      mapper =
          JacksonMapperFactory.createObjectMapper()
              .addHandler(new WithoutConstructor())
              .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
              .setVisibility(PropertyAccessor.GETTER, Visibility.NONE)
              .setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
              .setVisibility(PropertyAccessor.FIELD, Visibility.ANY);
      mapper.setSerializerFactory(
          mapper.getSerializerFactory().withAdditionalSerializers(new ElementWriters()));
    }
    return mapper;
  }

  private Object read(byte[] record) throws IOException {
    if (!isMadeByType) {
      if (reader == null) {
        reader = mapper().readerFor(elements.getTypeClass());
      }
      return reader.readValue(record);
    }
    try (JsonParser json = mapper().createParser(record)) {
      json.nextToken();
      Object element = new ElementMaker(mapper()).make(elements, json);
      if (element == null) {
        throw new IOException("the record is empty");
      }
      return element;
    } catch (ReflectiveOperationException e) {
      throw new IOException(e);
    }
  }

  /** Most rows do not have the names that their type has. */
  private byte[] written(Row row, RowTypeInfo type) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = mapper().createGenerator(bytes)) {
      ElementWriters.write(
          row, List.of(type.getFieldNames()), json, mapper().getSerializerProviderInstance());
    }
    return bytes.toByteArray();
  }

  @Override
  public boolean isEndOfStream(Object element) {
    return false;
  }

  @Override
  @SuppressWarnings("unchecked")
  public TypeInformation<Object> getProducedType() {
    return (TypeInformation<Object>) elements;
  }
}
