package dev.tidemark.protocol.jar;

import dev.tidemark.protocol.message.Jar;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.UnreadableJar;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * The part of a release that runs trials, as one zip file. Its entries are jars already, so they
 * are not compressed again, and two releases share the chunks of the libraries that they share.
 */
public final class ReleaseArchive {
  static final String NAME = "harness.zip";
  private static final String LAUNCHER = "bin/tidemark";

  /** These releases have no list of their jars. */
  private static final Map<String, Integer> JARS_BY_HARNESS =
      Map.of("0.4.0+37", 157, "0.5.0+40", 208);

  private ReleaseArchive() {}

  public static Path launcher(Path release) {
    return release.resolve(LAUNCHER);
  }

  /** About the size of its archive. */
  public static long bytes(Path release) throws IOException {
    return ReleaseContents.jars(release).stream().mapToLong(jar -> jar.toFile().length()).sum();
  }

  /** Refuses a copy that was cut short, or that was unpacked over another release. */
  public static void requireWhole(Path release, String harness) throws IOException {
    Integer expected = JARS_BY_HARNESS.get(harness);
    if (expected == null) {
      ReleaseContents.requireAsBuilt(release);
      return;
    }
    List<Path> jars = ReleaseContents.jars(release);
    if (jars.size() != expected) {
      throw ReleaseContents.refusal(
          release, "it has %d jars, and not %d".formatted(jars.size(), expected));
    }
    for (Path jar : jars) {
      try {
        new ZipFile(jar.toFile()).close();
      } catch (ZipException e) {
        throw UnreadableJar.refusal(jar, e);
      }
    }
  }

  /** Whether an archive holds more jars than that release has, as an earlier one could keep. */
  public static boolean hasStrayJars(Jar archive, String harness, Function<String, byte[]> chunks)
      throws IOException {
    AtomicInteger jars = new AtomicInteger();
    JarEntries.forEach(
        archive,
        chunks,
        (header, packed) -> jars.addAndGet(ReleaseContents.isJar(header.name()) ? 1 : 0));
    return jars.get() > JARS_BY_HARNESS.getOrDefault(harness, Integer.MAX_VALUE);
  }

  /**
   * Whether an archive is this release without its list of jars, as the command of 0.5.0 packs it.
   * That does not run. It goes by size, since every start of a coordinator asks.
   */
  public static boolean lacksOnlyTheList(Jar archive, Path release) throws IOException {
    return archive.unpackedBytes() == bytes(release) + Files.size(launcher(release));
  }

  /** Returns the archive, which it makes in the folder. */
  public static Path pack(Path release, Path folder) throws IOException {
    Path archive = Files.createDirectories(folder).resolve(NAME);
    try (ZipOutputStream zip =
        new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(archive), 1 << 16))) {
      zip.setLevel(Deflater.NO_COMPRESSION);
      for (Path file : files(release)) {
        add(zip, release, file);
      }
    }
    return archive;
  }

  /** In the order of the archive's chunks. */
  static List<Path> files(Path release) throws IOException {
    List<Path> files = new ArrayList<>(ReleaseContents.jars(release));
    files.add(launcher(release));
    if (Files.exists(release.resolve(ReleaseContents.LIST))) {
      files.add(release.resolve(ReleaseContents.LIST));
    }
    files.sort(Comparator.comparing(Path::toString));
    return files;
  }

  private static void add(ZipOutputStream zip, Path release, Path file) throws IOException {
    zip.putNextEntry(new ZipEntry(release.relativize(file).toString()));
    Files.copy(file, zip);
  }

  /** Replaces the folder with the release, and returns its launcher. */
  public static Path unpack(Path archive, Path folder) throws IOException {
    Path release = folder.toAbsolutePath().normalize();
    Folders.delete(release);
    try (ZipFile zip = new ZipFile(archive.toFile())) {
      for (ZipEntry entry : Collections.list(zip.entries())) {
        Path file = release.resolve(entry.getName()).normalize();
        if (!file.startsWith(release)) {
          throw new BadInputException(
              "The kept harness has the entry '" + entry.getName() + "', outside its folder.");
        }
        Files.createDirectories(file.getParent());
        try (InputStream bytes = zip.getInputStream(entry)) {
          Files.copy(bytes, file);
        }
      }
    }
    return Files.setPosixFilePermissions(
        launcher(release), PosixFilePermissions.fromString("rwx------"));
  }
}
