package dev.tidemark.flink.jdbc.postgres;

import dev.tidemark.sim.spi.EngineFailure;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Map;
import java.util.zip.GZIPInputStream;

/**
 * Holds a server's programs and data. The supervisor removes it. If that was killed too, the next
 * server on the machine does, since no runner holds the folder's lock.
 */
final class ServerFolder {
  private static final String PREFIX = "tidemark-postgres-";
  private static final String LOCK = "lock";

  /** A socket's path has at most 107 bytes, and ours adds up to 58 to this. */
  private static final int LONGEST_PARENT = 48;

  private static final Map<String, String> BUILDS =
      Map.of("Linux amd64", "linux-amd64", "Linux aarch64", "linux-arm64v8");

  final Path path;
  final FileChannel lock;

  ServerFolder() throws IOException, InterruptedException {
    Path parent = parent();
    path = Files.createTempDirectory(parent, PREFIX);
    // It gets its name once it is held.
    Path unheld = path.resolve("unheld");
    lock = FileChannel.open(unheld, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    lock.lock();
    sweep(parent);
    Files.move(unheld, path.resolve(LOCK));
  }

  private static Path parent() throws IOException {
    Path wanted = Path.of(System.getProperty("java.io.tmpdir")).toRealPath();
    return suits(wanted) ? wanted : Path.of("/tmp");
  }

  /** Under root the server has another user, who must be able to enter it. */
  private static boolean suits(Path parent) throws IOException {
    boolean suits = parent.toString().length() <= LONGEST_PARENT;
    if (Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0)) {
      for (Path each = parent; each != null; each = each.getParent()) {
        suits &= Files.getPosixFilePermissions(each).contains(PosixFilePermission.OTHERS_EXECUTE);
      }
    }
    return suits;
  }

  private void sweep(Path parent) throws IOException, InterruptedException {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(parent, PREFIX + "*")) {
      for (Path other : folders) {
        if (isAbandoned(other)) {
          new ProcessBuilder("rm", "-rf", other.toString()).start().waitFor();
        }
      }
    }
  }

  private boolean isAbandoned(Path other) {
    try {
      if (!Files.getOwner(other, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
        return false;
      }
      try (FileChannel its = FileChannel.open(other.resolve(LOCK), StandardOpenOption.WRITE)) {
        return its.tryLock() != null;
      }
    } catch (OverlappingFileLockException ofOurLastServer) {
      return true;
    } catch (IOException comingOrGoing) {
      return false;
    }
  }

  /** The archive with the server for this platform. */
  static Path programs(String system, String architecture) throws URISyntaxException {
    String build = BUILDS.get(system + " " + architecture);
    if (build == null) {
      throw new EngineFailure(
          "The job writes to PostgreSQL, whose server Tidemark has only for Linux on x86-64 and ARM64, and this is %s on %s. Run it on a cluster, or in a Linux container."
              .formatted(system, architecture));
    }
    URL own = ServerFolder.class.getProtectionDomain().getCodeSource().getLocation();
    Path beside = Path.of(own.toURI()).resolveSibling("postgres");
    // A release has one copy for all its Flinks.
    Path folder = Files.exists(beside) ? beside : beside.resolve("../../postgres").normalize();
    return folder.resolve(build + ".tar.gz");
  }

  void fill(Path programs, String settings) throws IOException {
    Files.writeString(path.resolve("server.conf"), settings);
    try (InputStream tar = new GZIPInputStream(Files.newInputStream(programs), 1 << 16)) {
      Files.copy(tar, path.resolve("server.tar"));
    }
  }
}
