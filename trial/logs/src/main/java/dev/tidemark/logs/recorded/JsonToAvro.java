package dev.tidemark.logs.recorded;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.tidemark.logs.store.Versions;
import dev.tidemark.spec.text.Nearest;
import dev.tidemark.workload.format.Misfit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.DateTimeException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/**
 * Writes a JSON object as an Avro record. It takes Avro's own JSON, which names a union's branch,
 * and plain JSON, which does not.
 */
final class JsonToAvro {
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
  private final QuotedDecimals decimals;
  private int defaultsUsed;

  private JsonToAvro(QuotedDecimals decimals) {
    this.decimals = decimals;
  }

  /** Throws a {@link Misfit} if the object does not follow the schema. */
  static Versions.Written write(JsonNode object, Schema schema, QuotedDecimals decimals) {
    JsonToAvro writer = new JsonToAvro(decimals);
    writer.put("", object, schema);
    return new Versions.Written(writer.bytes.toByteArray(), schema, writer.defaultsUsed);
  }

  private void put(String name, JsonNode value, Schema type) {
    try {
      switch (type.getType()) {
        case RECORD -> putRecord(name.isEmpty() ? "" : name + ".", value, type);
        case UNION -> putUnion(name, value, type.getTypes());
        case ARRAY, MAP -> putItems(name, value, type);
        default -> AvroScalars.write(value, type, decimals, out);
      }
    } catch (IOException | IllegalArgumentException | ArithmeticException | DateTimeException e) {
      throw new Misfit(
          Misfit.Kind.MALFORMED,
          "its '%s' is %s, and the schema asks for %s"
              .formatted(
                  name,
                  Nearest.quoted(value.toString()),
                  type.getType() == Schema.Type.RECORD ? "an object" : type));
    }
  }

  private void putRecord(String prefix, JsonNode object, Schema type) throws IOException {
    AvroScalars.require(object.isObject());
    for (var member : object.properties()) {
      if (type.getField(member.getKey()) == null) {
        throw new Misfit(
            Misfit.Kind.MALFORMED,
            Nearest.unknown(
                "field",
                prefix + member.getKey(),
                type.getFields().stream().map(field -> prefix + field.name()).toList()));
      }
    }
    for (Schema.Field field : type.getFields()) {
      JsonNode value = object.get(field.name());
      defaultsUsed += value == null ? 1 : 0;
      if (value == null && field.hasDefaultValue()) {
        new GenericDatumWriter<>(field.schema())
            .write(GenericData.get().getDefaultValue(field), out);
      } else if (value == null && !field.schema().isNullable()) {
        throw new Misfit(
            Misfit.Kind.MALFORMED,
            "it has no '" + prefix + field.name() + "', and the schema has no default for that");
      } else {
        put(prefix + field.name(), value == null ? NullNode.instance : value, field.schema());
      }
    }
  }

  private void putUnion(String name, JsonNode value, List<Schema> branches) throws IOException {
    for (int index = 0; value.size() == 1 && index < branches.size(); index++) {
      Schema branch = branches.get(index);
      JsonNode named =
          value.has(branch.getName())
              ? value.get(branch.getName())
              : value.get(branch.getFullName());
      if (named != null) {
        out.writeIndex(index);
        put(name, named, branch);
        return;
      }
    }
    Misfit telling = null;
    for (int index :
        IntStream.range(0, branches.size())
            .boxed()
            .sorted(
                Comparator.comparing(
                    each ->
                        value.isTextual() != (branches.get(each).getType() == Schema.Type.STRING)))
            .toList()) {
      try {
        JsonToAvro attempt = new JsonToAvro(decimals);
        attempt.put(name, value, branches.get(index));
        out.writeIndex(index);
        attempt.bytes.writeTo(bytes);
        return;
      } catch (Misfit misfit) {
        telling =
            telling == null || branches.get(index).getType() != Schema.Type.NULL ? misfit : telling;
      }
    }
    throw telling == null ? new IllegalArgumentException() : telling;
  }

  private void putItems(String name, JsonNode items, Schema type) throws IOException {
    AvroScalars.require(type.getType() == Schema.Type.ARRAY ? items.isArray() : items.isObject());
    out.setItemCount(items.size());
    for (int index = 0; items.isArray() && index < items.size(); index++) {
      put(name, items.get(index), type.getElementType());
    }
    for (var entry : items.properties()) {
      out.writeString(entry.getKey());
      put(name, entry.getValue(), type.getValueType());
    }
    out.writeArrayEnd();
  }
}
