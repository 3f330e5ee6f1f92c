package dev.tidemark.spec.protobuf;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat.FieldType;
import dev.tidemark.spec.avro.Column;
import dev.tidemark.spec.avro.Columns;
import dev.tidemark.spec.text.Mistake;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;

/**
 * Describes a message as an Avro record, whose properties keep what only Protobuf has. {@link
 * MessageField} reads them back.
 *
 * <p>A field is nullable if a reader can tell that it is missing and gets no declared default. Any
 * other has the default that a reader gets. Lists, maps, bytes, the members of a {@code oneof} and
 * a message inside itself become bytes, which a contract can only copy.
 */
public final class MessageSchema {
  static final String NUMBER = "number";
  static final String WIRE_TYPE = "protobuf";
  static final String OMITS_DEFAULT = "omitsDefault";
  static final String ENUM_NUMBERS = "numbers";
  static final String ONEOF = "oneof";
  static final String REQUIRED = "required";

  private final List<Descriptor> open = new ArrayList<>();
  private int fields;

  private MessageSchema() {}

  /**
   * @param later the same message in later versions, the newest first, which name its enums' values
   */
  public static Schema of(Descriptor message, List<Descriptor> later) {
    Schema schema = new MessageSchema().record(message, later);
    if (Columns.of(schema).stream().anyMatch(each -> each.encoding() == Column.Encoding.OPAQUE)) {
      KeptDescriptors.add(schema, message);
    }
    return schema;
  }

  private Schema record(Descriptor message, List<Descriptor> later) {
    String namespace = namespace();
    open.add(message);
    List<Schema.Field> members =
        message.getFields().stream().map(field -> field(field, sameIn(later, field))).toList();
    open.remove(open.size() - 1);
    return Schema.createRecord(message.getName(), null, namespace, false, members);
  }

  private static List<FieldDescriptor> sameIn(List<Descriptor> later, FieldDescriptor field) {
    return later.stream()
        .flatMap(message -> Stream.ofNullable(message.findFieldByNumber(field.getNumber())))
        .filter(other -> other.getJavaType() == field.getJavaType())
        .toList();
  }

  private Schema.Field field(FieldDescriptor field, List<FieldDescriptor> later) {
    if (++fields > Columns.MAX_COLUMNS) {
      throw new Mistake("a message has at most " + Columns.MAX_COLUMNS + " fields in all");
    }
    Schema type = type(field, later);
    Schema.Field described;
    if (type.getType() == Schema.Type.BYTES) {
      if (field.isRequired()) {
        throw noValueFor(field);
      }
      requireAnEnd(field, new HashSet<>(), new HashSet<>());
      described = new Schema.Field(field.getName(), type);
      if (field.getRealContainingOneof() != null) {
        described.addProp(ONEOF, field.getRealContainingOneof().getFullName());
      }
    } else if (type.getType() == Schema.Type.RECORD && field.isRequired()) {
      described = new Schema.Field(field.getName(), type);
    } else if (field.hasPresence() && !field.hasDefaultValue() && !field.isRequired()) {
      Schema nullable = Schema.createUnion(Schema.create(Schema.Type.NULL), type);
      described = new Schema.Field(field.getName(), nullable, null, JsonProperties.NULL_VALUE);
    } else {
      described = new Schema.Field(field.getName(), type, null, defaultOf(field, type));
    }
    described.addProp(NUMBER, field.getNumber());
    described.addProp(WIRE_TYPE, field.getLiteType().name());
    described.addProp(OMITS_DEFAULT, !field.hasPresence());
    if (field.isRequired()) {
      described.addProp(REQUIRED, true);
    }
    return described;
  }

  /**
   * Refuses a field whose value could hold a message that requires itself.
   *
   * @param requiring the messages that lead to the field by required fields alone
   */
  private static void requireAnEnd(
      FieldDescriptor field, Set<Descriptor> requiring, Set<Descriptor> seen) {
    if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
      return;
    }
    Descriptor type = field.getMessageType();
    Set<Descriptor> way = new HashSet<>(field.isRequired() ? requiring : Set.of());
    if (!way.add(type)) {
      throw noValueFor(field);
    }
    boolean first = seen.add(type);
    type.getFields().stream()
        .filter(member -> first || member.isRequired())
        .forEach(member -> requireAnEnd(member, way, seen));
  }

  private static Mistake noValueFor(FieldDescriptor field) {
    return new Mistake(
        "no value can be generated for the required field %s; write the records with a codec"
            .formatted(field.getFullName()));
  }

  private Schema type(FieldDescriptor field, List<FieldDescriptor> later) {
    boolean alternative =
        field.getRealContainingOneof() != null
            && field.getRealContainingOneof().getFieldCount() > 1;
    if (field.isRepeated() || alternative || field.getLiteType() == FieldType.GROUP) {
      return Schema.create(Schema.Type.BYTES);
    }
    return switch (field.getJavaType()) {
      case INT -> integer(Schema.Type.INT, field);
      case LONG -> integer(Schema.Type.LONG, field);
      case FLOAT -> Schema.create(Schema.Type.FLOAT);
      case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
      case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
      case STRING -> Schema.create(Schema.Type.STRING);
      case BYTE_STRING -> Schema.create(Schema.Type.BYTES);
      case ENUM -> symbols(field, later);
      case MESSAGE ->
          nested(
              field.getMessageType(), later.stream().map(FieldDescriptor::getMessageType).toList());
    };
  }

  private static Schema integer(Schema.Type width, FieldDescriptor field) {
    Schema schema = Schema.create(width);
    if (isUnsigned(field)) {
      schema.addProp(Column.UNSIGNED, true);
    }
    return schema;
  }

  public static boolean isUnsigned(FieldDescriptor field) {
    return List.of(FieldType.UINT32, FieldType.UINT64, FieldType.FIXED32, FieldType.FIXED64)
        .contains(field.getLiteType());
  }

  private Schema nested(Descriptor message, List<Descriptor> later) {
    if (message.getFullName().equals("google.protobuf.Timestamp")) {
      return LogicalTypes.timestampMillis().addToSchema(Schema.create(Schema.Type.LONG));
    }
    return open.contains(message) ? Schema.create(Schema.Type.BYTES) : record(message, later);
  }

  /** A number with several names is read under the first, so only that one is listed. */
  private Schema symbols(FieldDescriptor field, List<FieldDescriptor> later) {
    List<EnumValueDescriptor> values =
        field.getEnumType().getValues().stream()
            .map(value -> field.getEnumType().findValueByNumber(value.getNumber()))
            .distinct()
            .toList();
    List<String> names = values.stream().map(value -> newestName(value, later)).toList();
    Schema schema = Schema.createEnum(field.getEnumType().getName(), null, namespace(), names);
    schema.addProp(ENUM_NUMBERS, values.stream().map(EnumValueDescriptor::getNumber).toList());
    return schema;
  }

  /**
   * Only a value's number is on the wire. One that no later version has keeps its name, unless that
   * has gone to another number.
   */
  private static String newestName(EnumValueDescriptor value, List<FieldDescriptor> later) {
    String name = value.getName();
    int from = 0;
    while (from < later.size()
        && later.get(from).getEnumType().findValueByNumber(value.getNumber()) == null) {
      from++;
    }
    if (from < later.size()) {
      name = later.get(from).getEnumType().findValueByNumber(value.getNumber()).getName();
    }
    for (FieldDescriptor newer : later.subList(0, from)) {
      if (newer.getEnumType().findValueByName(name) != null) {
        return name + "_" + Integer.toUnsignedString(value.getNumber());
      }
    }
    return name;
  }

  private static Object defaultOf(FieldDescriptor field, Schema type) {
    if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
      return 0L;
    }
    return field.getDefaultValue() instanceof EnumValueDescriptor symbol
        ? type.getEnumSymbols()
            .get(((List<?>) type.getObjectProp(ENUM_NUMBERS)).indexOf(symbol.getNumber()))
        : field.getDefaultValue();
  }

  /** Avro defines a name once, and a message may use a type many times. */
  private String namespace() {
    return "field" + fields;
  }
}
