package dev.tidemark.protocol.jar;

import dev.tidemark.protocol.message.CommitIndex;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.verdict.BadInputException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The headers of a jar's entries, which are about a three-hundredth of it. They come in parts that
 * end where a name's hash says, so a changed class changes one part.
 *
 * @param parts by digest
 * @param content as its chunks have it; null unless they were unpacked
 */
public record JarIndex(
    CommitIndex.Listing listing, Map<String, byte[]> parts, @Nullable JarContent content) {
  private static final int MEAN_PART_ENTRIES = 8_192;
  private static final int LARGEST_PART_BYTES = 2 << 20;

  /** Of a saved commit's jar. */
  public static JarIndex of(Jar jar, Function<String, byte[]> chunks) throws IOException {
    return of(jar, chunks, false);
  }

  /**
   * Throws {@link BadInputException} unless the chunks are the whole jar that they claim to be.
   *
   * @param unpack whether to compute its content's digest too, which a saved commit has no need of
   */
  public static JarIndex of(Jar jar, Function<String, byte[]> chunks, boolean unpack)
      throws IOException {
    Builder builder = new Builder();
    JarContent content;
    try (ContentDigest digest = new ContentDigest(jar.name())) {
      JarEntries.forEach(
          jar,
          chunks,
          (header, packed) -> {
            byte[] encoded = header.encode();
            builder.add(header, encoded);
            if (unpack) {
              SubmissionRules.limit(
                  jar.name(),
                  builder.unpackedBytes,
                  Limits.UNPACKED_JAR_BYTES,
                  "bytes when unpacked");
              digest.add(header, encoded, packed);
            }
          });
      content = unpack ? digest.finish() : null;
    }
    builder.endPart();
    SubmissionRules.require(
        builder.jarBytes == jar.chunks().stream().mapToLong(Jar.Chunk::bytes).sum(),
        "The entries of " + jar.name() + " do not add up to the sizes of its chunks");
    return builder.index(content);
  }

  /**
   * What the leader will make of a jar with these entries, unless its zlib packs in another way.
   */
  static JarIndex of(List<SplitJar.Entry> entries) throws IOException {
    Builder builder = new Builder();
    for (SplitJar.Entry entry : entries) {
      builder.add(entry.header(), entry.encoded());
    }
    builder.endPart();
    return builder.index(null);
  }

  static List<EntryHeader> headersIn(byte[] part) throws IOException {
    try (var inflated = new InflaterInputStream(new ByteArrayInputStream(part))) {
      var in = new DataInputStream(new ByteArrayInputStream(inflated.readAllBytes()));
      List<EntryHeader> headers = new ArrayList<>();
      for (EntryHeader header; (header = EntryHeader.read(in)) != null; ) {
        headers.add(header);
      }
      return headers;
    }
  }

  private static final class Builder {
    final List<String> order = new ArrayList<>();
    final Map<String, byte[]> parts = new HashMap<>();
    final ByteArrayOutputStream open = new ByteArrayOutputStream();
    int entries;
    long jarBytes;
    long unpackedBytes;

    void add(EntryHeader header, byte[] encoded) throws IOException {
      open.write(encoded);
      entries++;
      unpackedBytes += header.unpackedBytes();
      jarBytes += encoded.length + header.packedBytes();
      if (new SplittableRandom(header.name().hashCode()).nextInt(MEAN_PART_ENTRIES) == 0
          || open.size() >= LARGEST_PART_BYTES) {
        endPart();
      }
    }

    JarIndex index(@Nullable JarContent content) {
      return new JarIndex(new CommitIndex.Listing(entries, order), parts, content);
    }

    void endPart() throws IOException {
      ByteArrayOutputStream packed = new ByteArrayOutputStream();
      Deflater deflater = new Deflater(Deflater.BEST_SPEED);
      try (var out = new DeflaterOutputStream(packed, deflater, 64 << 10)) {
        open.writeTo(out);
      } finally {
        deflater.end();
      }
      open.reset();
      byte[] part = packed.toByteArray();
      String sha256 = Digests.of(part);
      order.add(sha256);
      parts.put(sha256, part);
    }
  }
}
