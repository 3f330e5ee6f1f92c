package dev.tidemark.protocol.jar;

import dev.tidemark.protocol.http.Threads;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.UnreadableJar;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import java.util.zip.ZipEntry;

/**
 * The digest that binds a commit to a jar: of its entries' names and unpacked bytes, so that a
 * rebuild matches whatever its timestamps, order and packer. Computing it also proves that every
 * entry unpacks to the size and checksum that it claims.
 */
final class ContentDigest implements AutoCloseable {
  private static final int ENTRIES_PER_GROUP = 64;
  private static final int BUFFER_BYTES = 32 << 10;

  /** An entry's packed bytes in pieces, the last of them empty. */
  private interface Pieces {
    ByteBuffer next() throws IOException;
  }

  private final String jar;
  private final List<String> groups = new ArrayList<>();
  private final List<String> folders = new ArrayList<>();
  private final MessageDigest digest = Digests.start();
  private final Inflater inflater = new Inflater(true);
  private final byte[] piece = new byte[BUFFER_BYTES];
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int entries;

  /** Takes a jar's entries one by one, in their order. */
  ContentDigest(String jar) {
    this.jar = jar;
  }

  /** Of a jar on disk, whose groups of entries can be unpacked side by side. */
  static String of(Path path, ByteBuffer file, List<SplitJar.Entry> entries, int threads) {
    List<SplitJar.Entry> files = entries.stream().filter(entry -> isFile(entry.header())).toList();
    List<List<SplitJar.Entry>> groups = new ArrayList<>();
    for (int i = 0; i < files.size(); i += ENTRIES_PER_GROUP) {
      groups.add(files.subList(i, Math.min(files.size(), i + ENTRIES_PER_GROUP)));
    }
    return JarContent.of(
            Digests.of(Threads.map("jar-content", threads, groups, g -> ofGroup(path, file, g))),
            entries.stream()
                .map(SplitJar.Entry::header)
                .filter(header -> !isFile(header))
                .map(EntryHeader::name)
                .toList())
        .sha256();
  }

  private static String ofGroup(Path path, ByteBuffer file, List<SplitJar.Entry> group) {
    try (ContentDigest content = new ContentDigest(path.toString())) {
      for (SplitJar.Entry entry : group) {
        ByteBuffer packed = entry.packedIn(file);
        content.add(entry.header(), entry.encoded(), () -> packed);
      }
      return Digests.hex(content.digest);
    } catch (IOException e) {
      throw UnreadableJar.refusal(path, e);
    }
  }

  private static boolean isFile(EntryHeader header) {
    return !header.name().endsWith("/");
  }

  void add(EntryHeader header, byte[] encoded, InputStream packed) throws IOException {
    if (isFile(header)) {
      add(header, encoded, () -> ByteBuffer.wrap(piece, 0, Math.max(0, packed.read(piece))));
      if (++entries % ENTRIES_PER_GROUP == 0) {
        groups.add(Digests.hex(digest));
      }
    } else {
      folders.add(header.name());
    }
  }

  JarContent finish() {
    if (entries % ENTRIES_PER_GROUP != 0) {
      groups.add(Digests.hex(digest));
    }
    return JarContent.of(Digests.of(groups), folders);
  }

  private void add(EntryHeader header, byte[] encoded, Pieces packed) throws IOException {
    digest.update(EntryHeader.withoutPacking(encoded));
    if (!unpack(header, packed)) {
      throw new BadInputException(jar + " is damaged: " + header.name() + " cannot be unpacked");
    }
  }

  private boolean unpack(EntryHeader header, Pieces pieces) throws IOException {
    CRC32 crc = new CRC32();
    long bytes = 0;
    if (header.method() == ZipEntry.STORED) {
      for (ByteBuffer packed = pieces.next(); packed.hasRemaining(); packed = pieces.next()) {
        bytes += packed.remaining();
        crc.update(packed.duplicate());
        digest.update(packed);
      }
    } else if (header.method() == ZipEntry.DEFLATED) {
      inflater.reset();
      try {
        while (bytes <= header.unpackedBytes() && !inflater.finished()) {
          int count = inflater.inflate(buffer);
          crc.update(buffer, 0, count);
          digest.update(buffer, 0, count);
          bytes += count;
          if (count == 0 && !refill(pieces)) {
            break;
          }
        }
      } catch (DataFormatException e) {
        return false;
      }
    }
    return bytes == header.unpackedBytes() && crc.getValue() == header.crc();
  }

  private boolean refill(Pieces pieces) throws IOException {
    if (inflater.needsInput()) {
      inflater.setInput(pieces.next());
      return !inflater.needsInput();
    }
    return false;
  }

  @Override
  public void close() {
    inflater.end();
  }
}
