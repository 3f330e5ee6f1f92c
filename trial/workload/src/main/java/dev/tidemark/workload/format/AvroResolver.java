package dev.tidemark.workload.format;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.AvroTypeException;
import org.apache.avro.Schema;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.io.ResolvingDecoder;
import org.jspecify.annotations.Nullable;

/** Rewrites the rows of one schema as Avro gives them to a consumer that has the contract's. */
final class AvroResolver {
  private final Schema writer;
  private final Schema reader;
  private final ContractSchema contract;
  private @Nullable ResolvingDecoder decoder;

  AvroResolver(Schema writer, Schema reader, ContractSchema contract) {
    this.writer = writer;
    this.reader = reader;
    this.contract = contract;
  }

  /**
   * @throws IOException if the row is not one of its own schema
   * @throws AvroTypeException if it is, but that consumer cannot read it
   */
  byte[] resolve(byte[] row, int from) throws IOException {
    // This also bounds its depth and its lengths.
    Object written = AvroValues.read(writer, row, from, false);
    try {
      if (decoder == null) {
        decoder = OpaqueAvro.decoder(writer, reader);
      }
      decoder.configure(DecoderFactory.get().binaryDecoder(row, from, row.length - from, null));
      byte[] resolved = bytesOf(reader, decoder);
      decoder.drain();
      return resolved;
    } catch (AvroRuntimeException refused) {
      decoder = null;
      String objection = contract.objectionToRow(written);
      throw new AvroTypeException(
          objection.isEmpty()
              ? "a consumer with the contract's schema gets: " + refused.getMessage()
              : objection,
          refused);
    }
  }

  private static byte[] bytesOf(Schema type, ResolvingDecoder in) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    copy(type, in, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  private static void copy(Schema type, ResolvingDecoder in, Encoder out) throws IOException {
    switch (type.getType()) {
      case NULL -> in.readNull();
      case BOOLEAN -> out.writeBoolean(in.readBoolean());
      case INT -> out.writeInt(in.readInt());
      case LONG -> out.writeLong(in.readLong());
      case FLOAT -> out.writeFloat(in.readFloat());
      case DOUBLE -> out.writeDouble(in.readDouble());
      case STRING -> out.writeString(in.readString(null));
      case BYTES -> out.writeBytes(in.readBytes(null));
      case ENUM -> out.writeEnum(in.readEnum());
      case FIXED -> {
        byte[] bytes = new byte[type.getFixedSize()];
        in.readFixed(bytes);
        out.writeFixed(bytes);
      }
      case UNION -> {
        int branch = in.readIndex();
        out.writeIndex(branch);
        copy(type.getTypes().get(branch), in, out);
      }
      case RECORD -> {
        byte[][] fields = new byte[type.getFields().size()][];
        for (Schema.Field field : in.readFieldOrder()) {
          fields[field.pos()] = bytesOf(field.schema(), in);
        }
        for (byte[] field : fields) {
          out.writeFixed(field);
        }
      }
      case ARRAY -> {
        for (long count = in.readArrayStart(); count > 0; count = in.arrayNext()) {
          for (out.writeLong(count); count > 0; count--) {
            copy(type.getElementType(), in, out);
          }
        }
        out.writeLong(0);
      }
      case MAP -> {
        for (long count = in.readMapStart(); count > 0; count = in.mapNext()) {
          for (out.writeLong(count); count > 0; count--) {
            out.writeString(in.readString(null));
            copy(type.getValueType(), in, out);
          }
        }
        out.writeLong(0);
      }
    }
  }
}
