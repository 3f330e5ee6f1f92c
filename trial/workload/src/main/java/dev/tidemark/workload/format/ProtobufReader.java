package dev.tidemark.workload.format;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.tidemark.spec.protobuf.MessageField;
import dev.tidemark.spec.protobuf.MessageField.Shape;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a message as a generated class would, into its fields by their dotted names. */
record ProtobufReader(List<MessageField> message) {
  private static final int SECONDS_TAG = 1 << 3;
  private static final int NANOS_TAG = 2 << 3;

  /** A list, a map or another opaque field is its bytes in hexadecimal, if it is there. */
  Map<String, @Nullable Object> read(byte[] row) throws IOException {
    Map<String, @Nullable Object> values = new HashMap<>();
    putMissing(message, values);
    readFields(message, row, values);
    return values;
  }

  RowReader into(Row row) {
    return (bytes, offset, length) -> {
      try {
        Map<String, @Nullable Object> fields =
            read(Arrays.copyOfRange(bytes, offset, offset + length));
        if (row.wholeMillis) {
          fields.replaceAll((name, value) -> inWholeMillis(value));
        }
        return row.setAll(fields);
      } catch (IOException e) {
        return row.fail("it is not the Protobuf message of its schema: " + e.getMessage());
      }
    };
  }

  /** Only a timestamp is read as a decimal. */
  static @Nullable Object inWholeMillis(@Nullable Object value) {
    if (value instanceof List<?> items) {
      return items.stream().map(ProtobufReader::inWholeMillis).toList();
    }
    if (value instanceof Map<?, ?> members) {
      Map<Object, @Nullable Object> whole = new HashMap<>();
      members.forEach((name, member) -> whole.put(name, inWholeMillis(member)));
      return whole;
    }
    return value instanceof BigDecimal time ? time.setScale(0, RoundingMode.FLOOR) : value;
  }

  private static void putMissing(List<MessageField> fields, Map<String, @Nullable Object> values) {
    for (MessageField field : fields) {
      if (field.missing() != null) {
        values.putIfAbsent(field.name(), field.missing());
      }
      if (!field.optional()) {
        putMissing(field.members(), values);
      }
    }
  }

  private static void readFields(
      List<MessageField> fields, byte[] bytes, Map<String, @Nullable Object> values)
      throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    Set<String> written = new HashSet<>();
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      MessageField field = fieldOf(tag, fields);
      written.add(field.name());
      switch (field.shape()) {
        case SCALAR -> values.put(field.name(), scalar(field, in));
        case TIMESTAMP -> values.put(field.name(), millis(in.readByteArray()));
        case MESSAGE -> {
          putMissing(field.members(), values);
          readFields(field.members(), in.readByteArray(), values);
        }
        case OPAQUE -> {
          int from = in.getTotalBytesRead();
          in.skipField(tag);
          String hex = HexFormat.of().formatHex(bytes, from, in.getTotalBytesRead());
          values.merge(field.name(), hex, (earlier, next) -> earlier + " " + next);
        }
      }
    }
    for (MessageField field : fields) {
      if (field.required() && !written.contains(field.name())) {
        throw new IOException("it lacks the required field '" + field.name() + "'");
      }
    }
  }

  private static MessageField fieldOf(int tag, List<MessageField> fields) throws IOException {
    int number = WireFormat.getTagFieldNumber(tag);
    for (MessageField field : fields) {
      if (field.number() != number) {
        continue;
      }
      if (field.shape() != Shape.OPAQUE
          && WireFormat.getTagWireType(tag) != field.type().getWireType()) {
        throw new IOException("'" + field.name() + "' is written as another type");
      }
      return field;
    }
    throw new IOException("it has a field with the unknown number " + number);
  }

  private static Object scalar(MessageField field, CodedInputStream in) throws IOException {
    return switch (field.type()) {
      case INT32 -> in.readInt32();
      case UINT32 -> Integer.toUnsignedLong(in.readUInt32());
      case SINT32 -> in.readSInt32();
      case FIXED32 -> Integer.toUnsignedLong(in.readFixed32());
      case SFIXED32 -> in.readSFixed32();
      case INT64 -> in.readInt64();
      case UINT64 -> unsigned(in.readUInt64());
      case SINT64 -> in.readSInt64();
      case FIXED64 -> unsigned(in.readFixed64());
      case SFIXED64 -> in.readSFixed64();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case BOOL -> in.readBool();
      case STRING -> in.readStringRequireUtf8();
      case ENUM -> symbol(field, in.readEnum());
      case BYTES, GROUP, MESSAGE -> throw new IllegalStateException(field.name() + " is no scalar");
    };
  }

  static Object unsigned(long bits) {
    return bits >= 0 ? (Object) bits : new BigInteger(Long.toUnsignedString(bits));
  }

  private static Object symbol(MessageField field, int number) {
    for (Map.Entry<String, Integer> symbol : field.symbols().entrySet()) {
      if (symbol.getValue() == number) {
        return symbol.getKey();
      }
    }
    return number;
  }

  private static BigDecimal millis(byte[] timestamp) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(timestamp);
    long seconds = 0;
    int nanos = 0;
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      switch (tag) {
        case SECONDS_TAG -> seconds = in.readInt64();
        case NANOS_TAG -> nanos = in.readInt32();
        default -> throw new IOException("a timestamp has only seconds and nanoseconds");
      }
    }
    return BigDecimal.valueOf(seconds, -3).add(BigDecimal.valueOf(nanos, 6));
  }
}
