package dev.tidemark.coordinator.artifact;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.state.Queries;
import dev.tidemark.protocol.jar.ChunkStore;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.ApiError;
import dev.tidemark.protocol.message.ApiException;
import dev.tidemark.protocol.message.Limits;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.verdict.BadInputException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A backup is one zip file: {@code format}, the log's own backup under {@code state/}, the chunks
 * under {@code chunks/}, and last {@code complete}, without which it is refused.
 */
public final class Backups {
  /** Its layout is that of the first, but earlier releases would misread the state in it. */
  private static final String FORMAT = "tidemark backup 2";

  private static final Set<String> READABLE = Set.of("tidemark backup 1", FORMAT);
  private static final Pattern STATE_FILE = Pattern.compile("state(/\\w[\\w.-]*)+");

  /** Does something with the log's backup folder. */
  public interface FolderStep {
    void on(Path folder) throws IOException;
  }

  private Backups() {}

  /**
   * @param scratch a folder that does not exist, on the state's file system
   */
  public static void write(
      OutputStream out,
      LocalChunks localChunks,
      Queries queries,
      Path scratch,
      FolderStep saveState,
      Runnable beforeFirstByte)
      throws IOException {
    Closeable hold = localChunks.holdAll();
    try {
      // Commits may expire or arrive while the state is saved, so the chunks of both sides go in.
      Set<String> chunks = new TreeSet<>();
      queries.forEachChunk(chunks::add);
      saveState.on(scratch);
      queries.forEachChunk(chunks::add);
      // Once the reply has begun, it can no longer say what is wrong.
      chunks.stream()
          .filter(sha256 -> !localChunks.store.has(sha256))
          .forEach(sha256 -> read(localChunks, sha256));
      beforeFirstByte.run();
      ZipOutputStream zip = new ZipOutputStream(out);
      zip.setLevel(Deflater.NO_COMPRESSION);
      add(zip, "format", FORMAT.getBytes(UTF_8));
      try (Stream<Path> tree = Files.walk(scratch)) {
        for (Path file : tree.filter(Files::isRegularFile).toList()) {
          zip.putNextEntry(new ZipEntry("state/" + scratch.relativize(file)));
          Files.copy(file, zip);
        }
      }
      for (String sha256 : chunks) {
        add(zip, "chunks/" + sha256, read(localChunks, sha256));
      }
      add(zip, "complete", new byte[0]);
      zip.finish();
    } finally {
      hold.close();
      Folders.delete(scratch);
    }
  }

  private static byte[] read(LocalChunks localChunks, String sha256) {
    byte[] bytes = localChunks.read(sha256);
    if (bytes == null) {
      throw new ApiException(
          ApiError.Code.CONFLICT,
          "No coordinator that answers has chunk " + sha256 + ", so the backup would not be whole");
    }
    return bytes;
  }

  private static void add(ZipOutputStream zip, String name, byte[] bytes) throws IOException {
    zip.putNextEntry(new ZipEntry(name));
    zip.write(bytes);
  }

  private static @Nullable ZipEntry next(ZipInputStream zip) throws IOException {
    try {
      return zip.getNextEntry();
    } catch (IllegalArgumentException e) {
      throw new ZipException("an entry's name is not text");
    }
  }

  /** Unpacks the chunks to their folder, and the state to a scratch folder for the log to take. */
  public static void restore(Path backup, Path chunkFolder, Path scratch, FolderStep takeState)
      throws IOException {
    ChunkStore store = new ChunkStore(chunkFolder, true);
    try (ZipInputStream zip =
        new ZipInputStream(new BufferedInputStream(Files.newInputStream(backup)))) {
      SubmissionRules.require(
          next(zip) != null && READABLE.contains(new String(zip.readNBytes(100), UTF_8)),
          backup + " is not a backup in the format that this version reads");
      String name = "";
      for (ZipEntry entry; (entry = next(zip)) != null; ) {
        name = entry.getName();
        if (STATE_FILE.matcher(name).matches()) {
          Path file = scratch.resolve(name);
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        } else if (name.startsWith("chunks/")) {
          SubmissionRules.require(
              store.put(name.substring("chunks/".length()), zip.readNBytes(Limits.CHUNK_BYTES)),
              backup + " is damaged at " + name);
        } else {
          // A zip's checksums do not cover names.
          SubmissionRules.require(name.equals("complete"), backup + " is damaged at " + name);
        }
      }
      SubmissionRules.require(name.equals("complete"), backup + " is cut short");
      store.sync();
      takeState.on(scratch.resolve("state"));
    } catch (ZipException | EOFException | FileAlreadyExistsException e) {
      throw new BadInputException(backup + " is damaged or cut short: " + e.getMessage(), e);
    } finally {
      Folders.delete(scratch);
    }
  }
}
