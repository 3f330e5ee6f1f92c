package dev.tidemark.spec.protobuf;

import com.google.protobuf.WireFormat.FieldType;
import dev.tidemark.spec.avro.Column;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.JsonProperties;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * One field of a message that {@link MessageSchema} described.
 *
 * @param name with dots, if it is inside a nested message
 * @param omitsDefault whether a producer leaves it out when it is zero or empty
 * @param missing what a reader gets if it is left out
 * @param symbols an enum's, with their numbers
 * @param members a nested message's
 * @param optional whether a reader can tell that it is left out
 * @param required whether a reader refuses a message that leaves it out
 * @param choice its name, or that of its {@code oneof}, whose members must all take the same sample
 */
public record MessageField(
    String name,
    int number,
    FieldType type,
    Shape shape,
    boolean omitsDefault,
    @Nullable Object missing,
    Map<String, Integer> symbols,
    List<MessageField> members,
    boolean optional,
    boolean required,
    String choice) {

  /** What a contract sees in a field. */
  public enum Shape {
    SCALAR,
    TIMESTAMP,
    MESSAGE,
    OPAQUE
  }

  public static List<MessageField> of(Schema message) {
    return members("", message);
  }

  /** The name of each value, by the numbers that lead to it. Those are all that is on the wire. */
  public static Map<String, String> namesByNumber(List<MessageField> fields) {
    Map<String, String> names = new LinkedHashMap<>();
    for (MessageField field : fields) {
      names.put("" + field.number, field.name);
      namesByNumber(field.members)
          .forEach((path, name) -> names.put(field.number + "." + path, name));
    }
    return names;
  }

  private static List<MessageField> members(String prefix, Schema message) {
    return message.getFields().stream().map(field -> read(prefix + field.name(), field)).toList();
  }

  private static MessageField read(String name, Schema.Field field) {
    Schema schema = field.schema().isUnion() ? field.schema().getTypes().get(1) : field.schema();
    Shape shape =
        switch (schema.getType()) {
          case RECORD -> Shape.MESSAGE;
          case BYTES -> Shape.OPAQUE;
          default -> schema.getLogicalType() == null ? Shape.SCALAR : Shape.TIMESTAMP;
        };
    Map<String, Integer> symbols = new LinkedHashMap<>();
    if (schema.getObjectProp(MessageSchema.ENUM_NUMBERS) instanceof List<?> numbers) {
      schema.getEnumSymbols().forEach(each -> symbols.put(each, (int) numbers.get(symbols.size())));
    }
    Object fallback = field.defaultVal();
    return new MessageField(
        name,
        (int) field.getObjectProp(MessageSchema.NUMBER),
        FieldType.valueOf(field.getProp(MessageSchema.WIRE_TYPE)),
        shape,
        (boolean) field.getObjectProp(MessageSchema.OMITS_DEFAULT),
        fallback == null || fallback == JsonProperties.NULL_VALUE
            ? null
            : Column.unsignedIf(schema, fallback),
        symbols,
        shape == Shape.MESSAGE ? members(name + ".", schema) : List.of(),
        field.schema().isUnion(),
        field.getObjectProp(MessageSchema.REQUIRED) != null,
        Objects.requireNonNullElse(field.getProp(MessageSchema.ONEOF), name));
  }
}
