package dev.tidemark.protocol.client;

import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.verdict.BadInputException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A backup on its way, in a file that only its owner can read. The file is locked while its writer
 * lives, so a later backup into the folder deletes what a killed one left, whatever its name.
 */
final class PartialBackup implements Closeable {
  private static final String ENDING = ".tidemark.partial";

  /** Closing any channel of a file would give up this process's lock on it. */
  private static final Set<Path> OPEN_HERE = ConcurrentHashMap.newKeySet();

  private final Path target;
  private final Path folder;
  private final Path file;
  private final FileChannel channel;

  PartialBackup(Path target) throws IOException {
    this.target = target;
    folder = target.toAbsolutePath().resolveSibling("").toRealPath();
    // A drop folder for backups may be writable and not readable.
    if (Files.isReadable(folder)) {
      Folders.list(folder).stream()
          .filter(each -> each.toString().endsWith(ENDING) && !OPEN_HERE.contains(each))
          .forEach(PartialBackup::deleteUnlessLocked);
    }
    file = Files.createTempFile(folder, target.getFileName() + ".", ENDING);
    OPEN_HERE.add(file);
    file.toFile().deleteOnExit();
    channel = FileChannel.open(file, StandardOpenOption.WRITE);
    try {
      channel.lock();
    } catch (IOException noLocks) {
      // On such a file system nobody else gets the lock either, and so the file stays.
    }
  }

  private static void deleteUnlessLocked(Path leftover) {
    try (FileChannel other = FileChannel.open(leftover, StandardOpenOption.WRITE)) {
      if (other.tryLock() != null) {
        Files.delete(leftover);
      }
    } catch (IOException | OverlappingFileLockException e) {
      // It is another user's, or has just been finished.
    }
  }

  /** Replaces what an earlier attempt wrote. */
  void fill(InputStream content) throws IOException {
    copy(content, Channels.newOutputStream(channel.truncate(0)), target);
  }

  /** Only the connection's failure is an IOException. */
  static void copy(InputStream connection, OutputStream disk, Path target) throws IOException {
    byte[] buffer = new byte[1 << 16];
    for (int count; (count = connection.read(buffer)) >= 0; ) {
      try {
        disk.write(buffer, 0, count);
      } catch (ClosedByInterruptException givenUp) {
        throw givenUp;
      } catch (IOException e) {
        throw new BadInputException(target + " cannot be written: " + e.getMessage(), e);
      }
    }
  }

  void finish() throws IOException {
    channel.force(true);
    Files.move(file, target, StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(folder);
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(file);
    } finally {
      OPEN_HERE.remove(file);
    }
  }
}
