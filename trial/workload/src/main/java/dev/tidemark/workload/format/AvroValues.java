package dev.tidemark.workload.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.spec.avro.Columns;
import dev.tidemark.spec.expression.Type;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.ResolvingDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Reads an Avro value into maps and lists, with timestamps in milliseconds. Avro's own datum reader
 * keeps caches for the whole JVM, by identity hash, through which one trial could change the next.
 */
final class AvroValues {
  private static final int MAX_DEPTH = 100;
  private static final int MAX_ITEMS = 1_000_000;

  private final Decoder in;
  private final int length;
  private int items;
  private boolean wholeMillis;

  private AvroValues(Decoder in, int length) {
    this.in = in;
    this.length = length;
  }

  /** Throws unless the bytes are exactly one value of the schema. */
  static @Nullable Object read(Schema schema, byte[] row, int from, boolean wholeMillis)
      throws IOException {
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(row, from, row.length - from, null);
    AvroValues values = new AvroValues(in, row.length - from);
    values.wholeMillis = wholeMillis;
    Object value = values.next(schema, 0);
    if (!in.isEnd()) {
      throw new IOException("the row goes on after its value");
    }
    return value;
  }

  /** Reads a sound record with another schema than its writer's. */
  static @Nullable Object resolve(Schema reader, ResolvingDecoder in, byte[] record, int from)
      throws IOException {
    in.configure(DecoderFactory.get().binaryDecoder(record, from, record.length - from, null));
    Object value = new AvroValues(in, Integer.MAX_VALUE).next(reader, 0);
    in.drain();
    return value;
  }

  private @Nullable Object next(Schema schema, int depth) throws IOException {
    if (depth > MAX_DEPTH || ++items > MAX_ITEMS) {
      throw new IOException("the row is too deep or too long");
    }
    return switch (schema.getType()) {
      case NULL -> {
        in.readNull();
        yield null;
      }
      case BOOLEAN -> in.readBoolean();
      case INT -> (long) in.readInt();
      case LONG -> time(in.readLong(), Columns.scale(schema.getLogicalType()));
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case STRING -> text();
      case BYTES -> binary(schema, bytes());
      case FIXED -> binary(schema, bytes(schema.getFixedSize()));
      case ENUM -> schema.getEnumSymbols().get(in.readEnum());
      case UNION -> next(schema.getTypes().get(in.readIndex()), depth + 1);
      case RECORD -> {
        Map<String, @Nullable Object> fields = new HashMap<>();
        for (Schema.Field field :
            in instanceof ResolvingDecoder resolving
                ? List.of(resolving.readFieldOrder())
                : schema.getFields()) {
          fields.put(field.name(), next(field.schema(), depth + 1));
        }
        yield fields;
      }
      case ARRAY -> {
        List<@Nullable Object> list = new ArrayList<>();
        for (long left = in.readArrayStart();
            left > 0;
            left = left > 1 ? left - 1 : in.arrayNext()) {
          list.add(next(schema.getElementType(), depth + 1));
        }
        yield list;
      }
      case MAP -> {
        Map<String, @Nullable Object> map = new HashMap<>();
        for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
          map.put(text(), next(schema.getValueType(), depth + 1));
        }
        yield map;
      }
    };
  }

  private Object time(long units, int digits) {
    return wholeMillis
        ? Math.floorDiv(units, Type.powerOfTen(digits))
        : Boxing.exact(units, digits);
  }

  private String text() throws IOException {
    if (in instanceof ResolvingDecoder) {
      return in.readString();
    }
    byte[] bytes = bytes();
    String lenient = new String(bytes, UTF_8);
    // Only the strict decoder, which is dear, tells this mark from bytes that are no UTF-8.
    return lenient.indexOf(0xFFFD) < 0
        ? lenient
        : UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
  }

  /** A job's row may claim any length, so that is checked before room is made for it. */
  private byte[] bytes() throws IOException {
    if (!(in instanceof ResolvingDecoder)) {
      return bytes(in.readLong());
    }
    ByteBuffer read = in.readBytes(null);
    byte[] bytes = new byte[read.remaining()];
    read.get(bytes);
    return bytes;
  }

  private byte[] bytes(long count) throws IOException {
    if (count < 0 || count > length) {
      throw new IOException("a value runs past the end of the row");
    }
    byte[] bytes = new byte[(int) count];
    in.readFixed(bytes);
    return bytes;
  }

  private static Object binary(Schema schema, byte[] bytes) {
    return schema.getLogicalType() instanceof LogicalTypes.Decimal decimal
        ? new BigDecimal(new BigInteger(bytes), decimal.getScale())
        : bytes;
  }
}
