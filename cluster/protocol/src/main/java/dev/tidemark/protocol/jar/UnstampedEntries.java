package dev.tidemark.protocol.jar;

import dev.tidemark.verdict.BuildStamps;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipEntry;

/** Takes the {@link BuildStamps} out of a jar's entry, as the jar is cut into chunks. */
final class UnstampedEntries {
  private UnstampedEntries() {}

  /** A damaged entry is left as it is, so that {@link ContentDigest} still finds the damage. */
  static SplitJar.Entry of(SplitJar.Entry entry, ByteBuffer file, BuildStamps stamps) {
    EntryHeader header = entry.header();
    if (!stamps.mayChange(header.name()) || header.unpackedBytes() > BuildStamps.MOST_BYTES) {
      return entry;
    }
    byte[] content;
    try {
      content = unpack(header, entry.packedIn(file));
    } catch (IOException damaged) {
      return entry;
    }
    byte[] plain = stamps.without(header.name(), content);
    if (crcOf(content) != header.crc() || Arrays.equals(plain, content)) {
      return entry;
    }
    var stored =
        new EntryHeader(header.name(), ZipEntry.STORED, crcOf(plain), plain.length, plain.length);
    return new SplitJar.Entry(stored, entry.offset(), stored.encode(), plain);
  }

  static byte[] unpack(EntryHeader header, ByteBuffer packed) throws IOException {
    byte[] bytes = new byte[packed.remaining()];
    packed.get(bytes);
    if (header.method() == ZipEntry.STORED) {
      return bytes;
    }
    Inflater inflater = new Inflater(true);
    try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(bytes), inflater)) {
      return in.readNBytes((int) header.unpackedBytes());
    } finally {
      inflater.end();
    }
  }

  private static long crcOf(byte[] bytes) {
    CRC32 crc = new CRC32();
    crc.update(bytes);
    return crc.getValue();
  }
}
