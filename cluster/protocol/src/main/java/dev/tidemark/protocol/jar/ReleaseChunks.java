package dev.tidemark.protocol.jar;

import dev.tidemark.protocol.message.Jar;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.ZipEntry;

/**
 * The chunks of a {@link ReleaseArchive}, made straight from the release, with no room on a disk.
 */
public final class ReleaseChunks {
  private ReleaseChunks() {}

  /** Passes on each chunk with its digest, and returns the archive that they make. */
  public static Jar cut(Path release, BiConsumer<String, byte[]> chunks) throws IOException {
    List<EntryHeader> entries = new ArrayList<>();
    for (Path file : ReleaseArchive.files(release)) {
      entries.add(
          pack(release, release.relativize(file).toString(), OutputStream.nullOutputStream()));
    }
    Cutter cutter = new Cutter(SplitJar.chunkLengths(entries).iterator(), chunks);
    try (ContentDigest content = new ContentDigest(release.toString())) {
      for (EntryHeader entry : entries) {
        cutter.write(entry.encode());
        if (!pack(release, entry.name(), cutter).equals(entry)) {
          throw changed();
        }
        long bytes = entry.unpackedBytes();
        EntryHeader plain =
            new EntryHeader(entry.name(), ZipEntry.STORED, entry.crc(), bytes, bytes);
        try (InputStream file = Files.newInputStream(release.resolve(entry.name()))) {
          content.add(plain, plain.encode(), file);
        }
      }
      return new Jar(
          ReleaseArchive.NAME,
          content.finish().sha256(),
          entries.stream().mapToLong(EntryHeader::unpackedBytes).sum(),
          cutter.done);
    }
  }

  /** As a {@link java.util.zip.ZipOutputStream} does, so that releases go on sharing chunks. */
  private static EntryHeader pack(Path release, String name, OutputStream out) throws IOException {
    Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
    try {
      deflater.setLevel(Deflater.NO_COMPRESSION);
      CRC32 crc = new CRC32();
      DeflaterOutputStream packing = new DeflaterOutputStream(out, deflater);
      long bytes = Files.copy(release.resolve(name), new CheckedOutputStream(packing, crc));
      packing.finish();
      return new EntryHeader(
          name, ZipEntry.DEFLATED, crc.getValue(), deflater.getBytesWritten(), bytes);
    } finally {
      deflater.end();
    }
  }

  private static IOException changed() {
    return new IOException("The release changed while it was being read");
  }

  private static final class Cutter extends OutputStream {
    final List<Jar.Chunk> done = new ArrayList<>();
    private final Iterator<Integer> lengths;
    private final BiConsumer<String, byte[]> chunks;
    private ByteBuffer open = ByteBuffer.allocate(0);

    Cutter(Iterator<Integer> lengths, BiConsumer<String, byte[]> chunks) {
      this.lengths = lengths;
      this.chunks = chunks;
    }

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one});
    }

    @Override
    public void write(byte[] bytes, int from, int count) throws IOException {
      for (int at = from; at < from + count; ) {
        if (!open.hasRemaining()) {
          if (!lengths.hasNext()) {
            throw changed();
          }
          open = ByteBuffer.allocate(lengths.next());
        }
        int part = Math.min(open.remaining(), from + count - at);
        open.put(bytes, at, part);
        at += part;
        if (!open.hasRemaining()) {
          String sha256 = Digests.of(open.array());
          done.add(new Jar.Chunk(sha256, open.capacity()));
          chunks.accept(sha256, open.array());
        }
      }
    }
  }
}
