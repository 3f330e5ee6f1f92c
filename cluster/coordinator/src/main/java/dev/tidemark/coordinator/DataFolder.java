package dev.tidemark.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.consensus.LogConfig;
import dev.tidemark.consensus.RefusedException;
import dev.tidemark.consensus.node.LogNodes;
import dev.tidemark.consensus.snapshot.DamageException;
import dev.tidemark.consensus.snapshot.DiskException;
import dev.tidemark.consensus.snapshot.Durable;
import dev.tidemark.coordinator.artifact.Backups;
import dev.tidemark.coordinator.store.Checkpoints;
import dev.tidemark.coordinator.store.Database;
import dev.tidemark.protocol.jar.Folders;
import dev.tidemark.protocol.message.SubmissionRules;
import dev.tidemark.protocol.security.SecretFiles;
import dev.tidemark.verdict.BadInputException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** A coordinator's data folder as a whole: its lock, its scratch space, and its restoring. */
final class DataFolder {
  private static final String LOCK = "lock";

  /** Is there from before a restore writes anything until all of it is synced. */
  private static final String RESTORING = "restoring";

  /** Says what a node found damaged. A start reads too little to find that again. */
  private static final String DAMAGED = "damaged";

  /** The folder may be a volume of its own, and so may its log. */
  private static final List<String> NOT_DATA = List.of(LOCK, "lost+found");

  private static final String LOG = "log";

  private static final String SCRATCH = ".scratch";
  private static final List<String> RESTORED = List.of("chunks", SCRATCH);

  private DataFolder() {}

  static Closeable lock(Path data) throws IOException {
    Path file = Files.createDirectories(data).resolve(LOCK);
    FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    boolean held = false;
    try {
      held = channel.tryLock() != null;
    } finally {
      if (!held) {
        channel.close();
      }
    }
    SubmissionRules.require(held, "Another coordinator, or a restore, is running on " + data);
    return channel;
  }

  /** The folder itself may be a volume that the node cannot close. The state sees to its own. */
  static void keepPrivate(Path data) throws IOException {
    SecretFiles.createFolder(data.resolve(LOG));
    SecretFiles.createFolder(data.resolve("chunks"));
  }

  /** A path that nobody else would choose, on the state's file system. */
  static Path scratch(Path data, String purpose) throws IOException {
    return SecretFiles.createFolder(data.resolve(SCRATCH)).resolve(purpose);
  }

  /** So that the node is not restarted, and counted as a sound copy. */
  static void markDamaged(Path data, DamageException damage) throws IOException {
    Durable.write(data.resolve(DAMAGED), damage.withCure().getBytes(UTF_8));
  }

  static void requireWhole(Path data) throws IOException {
    Path damaged = data.resolve(DAMAGED);
    if (Files.exists(damaged)) {
      throw new BadInputException(
          "This node stopped because %s To read what is left of it anyway, delete %s."
              .formatted(new String(Files.readAllBytes(damaged), UTF_8), damaged));
    }
    SubmissionRules.require(
        !Files.exists(data.resolve(RESTORING)),
        "A restore into "
            + data
            + " did not finish. Repeat it, or empty the folder to start without it.");
  }

  /**
   * For a cluster of one, whose state may be unflushed and so cannot tell. A chunk is stored only
   * once there is a log.
   */
  static void requireLog(Path data) throws IOException {
    Path log = data.resolve(LOG);
    if (!hasFiles(log) && hasFiles(data.resolve("chunks"))) {
      throw new BadInputException(
          new DamageException(log, "it is gone, though the node has stored jars").withCure());
    }
  }

  private static boolean hasFiles(Path folder) throws IOException {
    return Files.exists(folder) && Folders.list(folder).stream().anyMatch(Files::isRegularFile);
  }

  /** It can be cut at any point, and repeated. */
  static void restore(Path backup, LogConfig log, Path data) throws IOException {
    SubmissionRules.require(Files.isRegularFile(backup), backup + " is not a file");
    requireUnused(data);
    Closeable lock = lock(data);
    try (lock) {
      requireUnused(data);
      Folders.sync(Files.write(data.resolve(RESTORING), new byte[0]));
      Folders.sync(data);
      Folders.sync(data.toAbsolutePath().resolveSibling(""));
      deleteRestored(data);
      keepPrivate(data);
      fill(backup, log, data);
      Folders.delete(data.resolve(SCRATCH));
      Files.delete(data.resolve(RESTORING));
      Folders.sync(data);
    }
  }

  /** Before anything asks for room, since they may be what has filled the disk. */
  static void deleteLeftovers(Path data) throws IOException {
    Folders.delete(data.resolve(SCRATCH));
    // Where release 0.5.0 packs itself.
    Folders.delete(data.resolve("harness/harness.zip"));
  }

  private static void requireUnused(Path data) throws IOException {
    SubmissionRules.require(
        Files.exists(data.resolve(RESTORING))
            || (dataIn(data.resolve(LOG)).isEmpty()
                && dataIn(data).stream().allMatch(data.resolve(LOG)::equals)),
        data + " is not empty; a backup is restored to a new cluster");
  }

  private static List<Path> dataIn(Path folder) throws IOException {
    return !Files.exists(folder)
        ? List.of()
        : Folders.list(folder).stream()
            .filter(file -> !NOT_DATA.contains(String.valueOf(file.getFileName())))
            .toList();
  }

  private static void fill(Path backup, LogConfig log, Path data) throws IOException {
    try {
      Database.loadLibrary(scratch(data, "native"));
      Backups.restore(
          backup,
          data.resolve("chunks"),
          scratch(data, "backup"),
          state -> LogNodes.restore(state, log, Checkpoints::check));
    } catch (IOException | RuntimeException e) {
      deleteRestored(data);
      if (e instanceof DiskException || e instanceof RefusedException) {
        throw new BadInputException(backup + " cannot be restored: " + e.getMessage(), e);
      }
      throw e;
    }
  }

  private static void deleteRestored(Path data) throws IOException {
    for (Path file : dataIn(data.resolve(LOG))) {
      Folders.delete(file);
    }
    for (String name : RESTORED) {
      Folders.delete(data.resolve(name));
    }
  }
}
