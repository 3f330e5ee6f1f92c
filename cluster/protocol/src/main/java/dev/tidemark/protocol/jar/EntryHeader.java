package dev.tidemark.protocol.jar;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.verdict.BadInputException;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What precedes an entry's packed bytes in a jar's chunks: only what a class loader can see, so no
 * timestamp, offset or comment. Joined, a jar's chunks are a sequence of header and bytes.
 */
record EntryHeader(String name, int method, long crc, long packedBytes, long unpackedBytes) {
  private static final int VERSION = 1;
  static final int FIXED_BYTES = 2 + Short.BYTES + 3 * Integer.BYTES;

  byte[] encode() {
    byte[] text = name.getBytes(UTF_8);
    return ByteBuffer.allocate(FIXED_BYTES + text.length)
        .put((byte) VERSION)
        .put((byte) method)
        .putInt((int) crc)
        .putInt((int) packedBytes)
        .putInt((int) unpackedBytes)
        .putShort((short) text.length)
        .put(text)
        .array();
  }

  /** An encoded header as if the entry had no method, checksum or packed size. */
  static byte[] withoutPacking(byte[] encoded) {
    byte[] plain = encoded.clone();
    Arrays.fill(plain, 1, 2 + 2 * Integer.BYTES, (byte) 0);
    return plain;
  }

  /** Returns null at the end of the jar. */
  static @Nullable EntryHeader read(DataInputStream in) throws IOException {
    int version = in.read();
    if (version < 0) {
      return null;
    }
    if (version != VERSION) {
      throw new BadInputException("The jar's chunks are in format " + version + ", not " + VERSION);
    }
    int method = in.readUnsignedByte();
    long crc = Integer.toUnsignedLong(in.readInt());
    long packedBytes = Integer.toUnsignedLong(in.readInt());
    long unpackedBytes = Integer.toUnsignedLong(in.readInt());
    byte[] name = new byte[in.readUnsignedShort()];
    in.readFully(name);
    return new EntryHeader(new String(name, UTF_8), method, crc, packedBytes, unpackedBytes);
  }
}
