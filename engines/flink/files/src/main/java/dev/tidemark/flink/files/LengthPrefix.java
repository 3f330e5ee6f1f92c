package dev.tidemark.flink.files;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** The ways in which an encoder tells a reader how long a message is. */
enum LengthPrefix {
  /** As {@code writeDelimitedTo} does. */
  VARINT,
  BIG_ENDIAN,
  LITTLE_ENDIAN;

  /** The rest of a record that begins with the length of that rest. */
  Optional<byte[]> strip(byte[] record) {
    ByteBuffer in = ByteBuffer.wrap(record);
    long length = read(in);
    return length == in.remaining()
        ? Optional.of(Arrays.copyOfRange(record, in.position(), record.length))
        : Optional.empty();
  }

  private long read(ByteBuffer in) {
    if (this != VARINT) {
      int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
      return this == BIG_ENDIAN ? length : Integer.reverseBytes(length);
    }
    long length = 0;
    for (int shift = 0; shift < Integer.SIZE && in.hasRemaining(); shift += 7) {
      byte next = in.get();
      length |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return length;
      }
    }
    return -1;
  }
}
