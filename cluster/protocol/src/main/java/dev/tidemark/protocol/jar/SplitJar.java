package dev.tidemark.protocol.jar;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.http.Threads;
import dev.tidemark.protocol.message.Jar;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.BuildStamps;
import dev.tidemark.verdict.UnreadableJar;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * A jar on disk, seen as chunks. Entries are sorted by name and copied as they were packed.
 *
 * <p>Whether a chunk ends after an entry depends on that entry's name and size, and not on where it
 * lies, so a changed class changes one chunk or two, however the rest was shifted or re-dated.
 */
public final class SplitJar implements AutoCloseable {
  private static final int SMALLEST_CHUNK_BYTES = 128 << 10;
  private static final int MEAN_GAP_BYTES = 384 << 10;
  private static final int LARGEST_CHUNK_BYTES = 2 << 20;
  private static final int SLICE_BYTES = 1 << 20;

  /**
   * An entry, and where its packed bytes lie in the file.
   *
   * @param encoded its header, encoded once. Threads that share a new JVM's unoptimised code also
   *     share its profile's counters, and took longer over these than over all the hashing
   * @param stored takes the place of the bytes in the file, if stamps were taken out of them
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(EntryHeader header, long offset, byte[] encoded, byte @Nullable [] stored) {
    Entry(EntryHeader header, long offset) {
      this(header, offset, header.encode(), null);
    }

    ByteBuffer packedIn(ByteBuffer file) {
      return stored != null
          ? ByteBuffer.wrap(stored)
          : file.slice((int) offset, (int) header.packedBytes());
    }
  }

  /** Some of an entry's packed bytes; the first slice brings the header. */
  private record Slice(Entry entry, long from, int bytes) {}

  private final Path path;
  private final ByteBuffer file;
  private final Map<String, List<Slice>> slicesByDigest = new ConcurrentHashMap<>();
  private final FutureTask<JarIndex> index;
  private final Jar outline;
  private final FutureTask<String> content;

  private SplitJar(Path path, @Nullable BuildStamps stamps) throws IOException {
    this.path = path;
    String name = String.valueOf(path.getFileName());
    SubmissionRules.limit(path.toString(), Files.size(path), Limits.JAR_BYTES, "bytes");
    try (FileChannel channel = FileChannel.open(path)) {
      file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
    }
    List<Entry> entries = entries(file);
    if (stamps != null) {
      entries.replaceAll(entry -> UnstampedEntries.of(entry, file, stamps));
    }
    index = new FutureTask<>(() -> JarIndex.of(entries));
    long unpackedBytes = 0;
    for (Entry entry : entries) {
      unpackedBytes += Math.min(entry.header().unpackedBytes(), Long.MAX_VALUE >> 32);
    }
    SubmissionRules.limit(
        path.toString(), unpackedBytes, Limits.UNPACKED_JAR_BYTES, "bytes when unpacked");
    int threads = Math.min(8, Runtime.getRuntime().availableProcessors());
    List<Jar.Chunk> chunks = Threads.map("jar-chunks", threads, cut(entries), this::describe);
    outline = new Jar(name, Digests.of(List.of()), unpackedBytes, chunks);
    content = new FutureTask<>(() -> ContentDigest.of(path, file, entries, threads));
  }

  /** Cuts the jar up. Its entries are unpacked and checked only for {@link #jar}. */
  public static SplitJar open(Path path) {
    return open(path, null);
  }

  /** The same for the jar as trials see it, unless the stamps are null. */
  public static SplitJar open(Path path, @Nullable BuildStamps stamps) {
    try {
      return new SplitJar(path, stamps);
    } catch (NoSuchFileException e) {
      throw new BadInputException("The jar " + path + " does not exist", e);
    } catch (IOException | IndexOutOfBoundsException e) {
      throw UnreadableJar.refusal(path, e);
    }
  }

  private static List<Entry> entries(ByteBuffer file) throws IOException {
    List<Entry> entries = ZipDirectory.entries(file);
    // The sort is stable, so of two entries with one name the same one wins as before.
    entries.sort((one, other) -> compare(one.header().name(), other.header().name()));
    return entries;
  }

  private static int compare(String one, String other) {
    return leads(one) == leads(other) ? one.compareTo(other) : leads(one) ? -1 : 1;
  }

  /** A reader that streams a jar looks for the manifest only at its start. */
  private static boolean leads(String name) {
    return name.equals("META-INF/") || name.equals("META-INF/MANIFEST.MF");
  }

  private static List<List<Slice>> cut(List<Entry> entries) {
    List<List<Slice>> chunks = new ArrayList<>();
    List<Slice> open = new ArrayList<>();
    long openBytes = 0;
    for (Entry entry : entries) {
      EntryHeader header = entry.header();
      long from = 0;
      do {
        int bytes = (int) Math.min(SLICE_BYTES, header.packedBytes() - from);
        long weight = bytes + 16L + 3L * header.name().length();
        open.add(new Slice(entry, from, bytes));
        openBytes += weight;
        from += bytes;
        boolean chosen =
            new SplittableRandom(header.name().hashCode()).nextInt(MEAN_GAP_BYTES) < weight;
        if ((chosen && openBytes >= SMALLEST_CHUNK_BYTES) || openBytes >= LARGEST_CHUNK_BYTES) {
          chunks.add(open);
          open = new ArrayList<>();
          openBytes = 0;
        }
      } while (from < header.packedBytes());
    }
    if (!open.isEmpty()) {
      chunks.add(open);
    }
    return chunks;
  }

  /** The length of each chunk of a jar with these entries, which are in order. */
  static List<Integer> chunkLengths(List<EntryHeader> entries) {
    return cut(entries.stream().map(header -> new Entry(header, 0)).toList()).stream()
        .map(SplitJar::length)
        .toList();
  }

  private Jar.Chunk describe(List<Slice> slices) {
    byte[] bytes = join(slices);
    String sha256 = Digests.of(bytes);
    slicesByDigest.put(sha256, slices);
    return new Jar.Chunk(sha256, bytes.length);
  }

  private static int length(List<Slice> slices) {
    int size = 0;
    for (Slice slice : slices) {
      size += slice.bytes + (slice.from == 0 ? slice.entry.encoded.length : 0);
    }
    return size;
  }

  private byte[] join(List<Slice> slices) {
    byte[] chunk = new byte[length(slices)];
    int at = 0;
    for (Slice slice : slices) {
      if (slice.from == 0) {
        System.arraycopy(slice.entry.encoded, 0, chunk, at, slice.entry.encoded.length);
        at += slice.entry.encoded.length;
      }
      slice.entry.packedIn(file).get((int) slice.from, chunk, at, slice.bytes);
      at += slice.bytes;
    }
    return chunk;
  }

  /** Begins the work of {@link #jar} on another thread. */
  public void unpackMeanwhile() {
    Threads.named("jar-digest").newThread(content).start();
  }

  public Jar jar() {
    content.run();
    return new Jar(
        outline.name(), Threads.await(content), outline.unpackedBytes(), outline.chunks());
  }

  /** The jar at once, with a stand-in for the digest of its content. It is enough for an upload. */
  public Jar outline() {
    return outline;
  }

  public JarIndex index() {
    index.run();
    return Threads.await(index);
  }

  /** The digests of the chunks that hold the manifest, and any entry whose name begins so. */
  public List<String> chunksOfManifestAnd(String prefix) {
    return outline.chunks().stream()
        .map(Jar.Chunk::sha256)
        .filter(
            sha256 ->
                requireNonNull(slicesByDigest.get(sha256)).stream()
                    .map(slice -> slice.entry().header().name())
                    .anyMatch(name -> leads(name) || name.startsWith(prefix)))
        .toList();
  }

  public byte[] chunk(String sha256) {
    byte[] bytes = join(requireNonNull(slicesByDigest.get(sha256)));
    SubmissionRules.require(
        Digests.of(bytes).equals(sha256), path + " changed while it was being sent");
    return bytes;
  }

  @Override
  public void close() {
    content.cancel(true);
    slicesByDigest.clear();
  }
}
