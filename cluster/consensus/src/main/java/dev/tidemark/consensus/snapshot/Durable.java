package dev.tidemark.consensus.snapshot;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.thirdparty.com.google.common.io.Closer;

/** File operations that survive a loss of power. */
public final class Durable {
  private Durable() {}

  /** Syncs a file's content, or the names in a folder. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** Opens them all first, so that one commit of the file system's journal serves for all. */
  public static void sync(List<Path> paths) throws IOException {
    try (Closer closer = Closer.create()) {
      List<FileChannel> channels = new ArrayList<>();
      for (Path path : paths) {
        channels.add(closer.register(FileChannel.open(path)));
      }
      for (FileChannel channel : channels) {
        channel.force(true);
      }
    }
  }

  public static void write(Path file, byte[] content) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".draft");
    Files.write(draft, content);
    sync(draft);
    rename(draft, file);
  }

  /** Overwrites the start of a file, within its first sector. */
  public static void overwriteSector(Path file, byte[] content) throws IOException {
    // Not a channel, which an interrupt would close: Ratis interrupts threads that get here.
    try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rwd")) {
      out.write(content);
    }
  }

  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, ATOMIC_MOVE);
    sync(parent(to));
  }

  /**
   * Makes a hard link, which the caller syncs. False if it is refused, as it is between two mounts,
   * even of one file system. A copy then works, or says what else is wrong.
   */
  public static boolean tryLink(Path link, Path existing) throws IOException {
    try {
      Files.createLink(link, existing);
      return true;
    } catch (FileAlreadyExistsException e) {
      throw e;
    } catch (FileSystemException e) {
      return false;
    }
  }

  public static void createFolder(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      createFolder(parent(folder));
      Files.createDirectories(folder);
      sync(parent(folder));
    }
  }

  /** A folder's entries, by name; none if it does not exist. */
  public static List<Path> list(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.sorted().toList();
    }
  }

  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> tree = Files.walk(root)) {
        for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  private static Path parent(Path path) {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }
}
