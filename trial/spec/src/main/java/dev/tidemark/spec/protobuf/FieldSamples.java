package dev.tidemark.spec.protobuf;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.DynamicMessage;
import dev.tidemark.spec.avro.Column;
import dev.tidemark.spec.text.Mistake;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;

/** Values for an opaque field, as the Protobuf library writes them. */
final class FieldSamples {
  private static final int SAMPLES = 8;
  private static final int MAX_ITEMS = 3;

  /** From this depth on, or past this many values, only required fields are set. */
  private static final int FULL_DEPTH = 3;

  private static final int FULL_VALUES = 40;
  private static final int MAX_VALUES = 200;

  private final int sample;
  private int values;

  private FieldSamples(int sample) {
    this.sample = sample;
  }

  /**
   * Each is the field with its tag, in hexadecimal, or empty if it is unset. The members of a
   * {@code oneof} have equally many, and no two of them are set in the same place.
   */
  static List<String> of(FieldDescriptor field) {
    OneofDescriptor oneof = field.getRealContainingOneof();
    return IntStream.range(0, Math.max(SAMPLES, oneof == null ? 0 : oneof.getFieldCount() + 1))
        .mapToObj(
            sample -> {
              DynamicMessage.Builder alone = DynamicMessage.newBuilder(field.getContainingType());
              new FieldSamples(sample).fill(alone, field, 0);
              return HexFormat.of().formatHex(alone.buildPartial().toByteArray());
            })
        .toList();
  }

  private void fill(DynamicMessage.Builder message, FieldDescriptor field, int depth) {
    if (!field.isRequired() && (depth >= FULL_DEPTH || values >= FULL_VALUES)) {
      return;
    }
    OneofDescriptor oneof = field.getRealContainingOneof();
    if (field.isRepeated()) {
      for (int item = 0; item < (sample + depth) % (MAX_ITEMS + 1); item++) {
        message.addRepeatedField(field, value(field, depth));
      }
    } else if (oneof != null
        ? sample % (oneof.getFieldCount() + 1) == oneof.getFields().indexOf(field) + 1
        : depth > 0 || sample > 0) {
      message.setField(field, value(field, depth));
    }
  }

  private Object value(FieldDescriptor field, int depth) {
    if (++values > MAX_VALUES) {
      throw new Mistake(
          "no value can be generated for the required field %s; write the records with a codec"
              .formatted(field.getFullName()));
    }
    int number = 7 * sample + values;
    return switch (field.getJavaType()) {
      case INT -> Integer.valueOf(number);
      case LONG -> Long.valueOf(number);
      case FLOAT -> Float.valueOf(number + 0.5f);
      case DOUBLE -> Double.valueOf(number + 0.25);
      case BOOLEAN -> Boolean.valueOf(number % 2 == 0);
      case STRING -> field.getName() + "-" + number + (number % 4 == 2 ? "ë" : "");
      case BYTE_STRING -> ByteString.copyFrom(new byte[] {(byte) number, 0, (byte) 0xFF});
      case ENUM -> {
        List<EnumValueDescriptor> symbols = field.getEnumType().getValues();
        yield symbols.get(number % symbols.size());
      }
      case MESSAGE -> message(field.getMessageType(), depth + 1);
    };
  }

  /** An {@code Any} stays empty, since its contents must be of a type that it names. */
  private DynamicMessage message(Descriptor type, int depth) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    if (type.getOptions().getMapEntry()) {
      type.getFields().forEach(field -> message.setField(field, value(field, depth - 1)));
    } else if (type.getFullName().equals("google.protobuf.Timestamp")) {
      message.setField(type.findFieldByNumber(1), Column.SAMPLE_SECOND + 7L * sample + values);
      message.setField(type.findFieldByNumber(2), sample * 1_000_000 % 1_000_000_000);
    } else if (!type.getFullName().equals("google.protobuf.Any")) {
      type.getFields().forEach(field -> fill(message, field, depth));
    }
    return message.buildPartial();
  }
}
