package dev.tidemark.workload.format;

import dev.tidemark.spec.avro.Column;
import dev.tidemark.spec.avro.Columns;
import dev.tidemark.spec.expression.Type;
import dev.tidemark.workload.draw.Dice;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** Values for an opaque column, such as an array, in Avro's binary form. */
final class AvroSamples {
  private static final int SAMPLES = 16;
  private static final int MAX_ITEMS = 3;

  /** From this depth on, or past this many values, the shortest value is written. */
  private static final int FULL_DEPTH = 6;

  private static final int FULL_VALUES = 60;
  private static final int MAX_DEPTH = 100;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
  private final int sample;
  private final Dice dice;
  private int values;

  private AvroSamples(int sample, String name) {
    this.sample = sample;
    dice = new Dice(name.hashCode(), sample);
  }

  /** Some values of a schema. They take every branch of a union, and every length of a list. */
  static List<byte[]> of(String name, Schema schema) {
    byte[][] samples =
        new byte[Math.max(SAMPLES, schema.isUnion() ? schema.getTypes().size() : 0)][];
    for (int sample = 0; sample < samples.length; sample++) {
      AvroSamples one = new AvroSamples(sample, name);
      try {
        one.write(schema, 0);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      samples[sample] = one.bytes.toByteArray();
    }
    return List.of(samples);
  }

  private void write(Schema schema, int depth) throws IOException {
    if (depth > MAX_DEPTH) {
      throw new IllegalArgumentException(
          "every value of " + schema.getFullName() + " would be endless");
    }
    boolean shortest = ++values > FULL_VALUES || depth >= FULL_DEPTH;
    int number = 1 + dice.below(100);
    switch (schema.getType()) {
      case NULL -> {}
      case BOOLEAN -> out.writeBoolean(number % 2 == 0);
      case INT, LONG -> out.writeLong(whole(schema, number));
      case FLOAT -> out.writeFloat(number + 0.5f);
      case DOUBLE -> out.writeDouble(number + 0.25);
      case STRING -> out.writeString(text(schema, number));
      case ENUM -> out.writeEnum(number % schema.getEnumSymbols().size());
      case BYTES -> out.writeBytes(binary(schema, number, choose(MAX_ITEMS + 1, depth)));
      case FIXED -> out.writeFixed(binary(schema, number, schema.getFixedSize()));
      case RECORD -> {
        for (Schema.Field field : schema.getFields()) {
          write(field.schema(), depth + 1);
        }
      }
      case UNION -> {
        List<Schema> types = schema.getTypes();
        int branch = shortest ? shortestOf(types) : choose(types.size(), depth);
        out.writeIndex(branch);
        write(types.get(branch), depth + 1);
      }
      case ARRAY, MAP -> writeItems(schema, shortest ? 0 : choose(MAX_ITEMS + 1, depth), depth);
    }
  }

  /**
   * Times are whole milliseconds, and those of a day whole seconds, so that any format has them.
   */
  private static long whole(Schema schema, int number) {
    String logical = String.valueOf(schema.getProp("logicalType"));
    if (logical.contains("timestamp") && schema.getType() == Schema.Type.LONG) {
      return (Column.SAMPLE_SECOND * 1_000 + number * 1_001L)
          * Type.powerOfTen(Columns.scale(schema.getLogicalType()));
    }
    return logical.equals("time-millis") ? number * 1_000L : number;
  }

  private int choose(int choices, int depth) {
    return depth == 0 ? sample % choices : dice.below(choices);
  }

  /** Arrays and maps are both blocks of items, which end with an empty one. */
  private void writeItems(Schema schema, int count, int depth) throws IOException {
    boolean map = schema.getType() == Schema.Type.MAP;
    out.setItemCount(count);
    for (int item = 0; item < count; item++) {
      if (map) {
        out.writeString(String.valueOf(sample + item));
      }
      write(map ? schema.getValueType() : schema.getElementType(), depth + 1);
    }
    out.writeArrayEnd();
  }

  private static int shortestOf(List<Schema> types) {
    for (int branch = 0; branch < types.size(); branch++) {
      if (types.get(branch).getType() != Schema.Type.RECORD) {
        return branch;
      }
    }
    return 0;
  }

  private String text(Schema schema, int number) {
    if ("uuid".equals(schema.getProp("logicalType"))) {
      return new UUID((dice.nextLong() & ~0xF000L) | 0x4000, dice.nextLong() >>> 2 | Long.MIN_VALUE)
          .toString();
    }
    // Generated classes parse such a string, most often as a number.
    return schema.getProp("java-class") != null
        ? String.valueOf(number)
        : "item-" + number + (number % 4 == 2 ? "ë" : "");
  }

  private byte[] binary(Schema schema, int number, int length) {
    String logical = schema.getProp("logicalType");
    if ("big-decimal".equals(logical)) {
      // One byte of digits, and the scale 0.
      return new byte[] {2, (byte) number, 0};
    }
    if ("decimal".equals(logical)) {
      byte[] digits = new byte[schema.getType() == Schema.Type.FIXED ? length : 1];
      digits[digits.length - 1] = (byte) (number % 10);
      return digits;
    }
    byte[] any = new byte[length];
    for (int i = 0; i < length; i++) {
      // The last is never UTF-8, and tells bytes from text in Avro's JSON.
      any[i] = (byte) (dice.nextLong() | (i == length - 1 ? 0xF8 : 0));
    }
    return any;
  }
}
