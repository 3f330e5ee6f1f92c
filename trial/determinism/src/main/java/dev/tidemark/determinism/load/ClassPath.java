package dev.tidemark.determinism.load;

import dev.tidemark.determinism.runtime.Troubles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Jars and class folders, in order. A multi-release jar reads as on Java 17, whatever the JDK.
 *
 * <p>Whatever a runner wants to know of a user's jar, it asks here, and {@link JarQuestions} notes
 * it. {@code JarReadersIT} holds all other code to that.
 */
public final class ClassPath implements AutoCloseable {
  /** The fingerprint of a file that is not there. */
  static final long ABSENT = -1;

  private static final int MOST_RESOURCE_BYTES = 1 << 20;
  private static final Runtime.Version JAVA_17 = Runtime.Version.parse("17");

  /** A jar, or a folder if {@code jar} is null. */
  record Root(int place, Path path, @Nullable JarFile jar) {
    /** As a trial sees it. */
    String name() {
      return place + ".jar";
    }
  }

  /** One file, found in {@code root}. */
  record Item(Root root, String name, @Nullable JarEntry entry) {
    /** In a multi-release jar, it may lie in a version's folder. */
    String realName() {
      return entry == null ? name : entry.getRealName();
    }

    byte[] read() {
      JarFile jar = root.jar();
      try {
        return jar == null || entry == null
            ? Files.readAllBytes(root.path().resolve(name))
            : PartialJars.read(jar, entry);
      } catch (IOException e) {
        throw unreadable(name, root.path(), e);
      }
    }

    /** Size and CRC-32, which a jar lists without the file being read. */
    long fingerprint() {
      if (entry != null) {
        return entry.getSize() << 32 | entry.getCrc();
      }
      byte[] bytes = read();
      CRC32 checksum = new CRC32();
      checksum.update(bytes);
      return (long) bytes.length << 32 | checksum.getValue();
    }

    @Nullable Manifest manifest() {
      try {
        return root.jar() == null ? null : root.jar().getManifest();
      } catch (IOException e) {
        throw unreadable(JarFile.MANIFEST_NAME, root.path(), e);
      }
    }
  }

  private final List<Root> roots = new ArrayList<>();
  private final Map<String, byte[]> resources = new HashMap<>();
  private int resourceBytes;
  private volatile Stamps stamps = Stamps.NONE;
  private volatile List<Path> usersOwn = List.of();

  public ClassPath(List<Path> paths) {
    for (Path path : paths) {
      JarQuestions.opened(path.toAbsolutePath().normalize());
      try {
        roots.add(
            new Root(
                roots.size(),
                path.toAbsolutePath().normalize(),
                Files.isDirectory(path) ? null : open(path)));
      } catch (IOException e) {
        close();
        throw new UncheckedIOException("Cannot open " + path + " as a jar: " + e.getMessage(), e);
      }
    }
  }

  /** A {@link JarFile} reads its manifest unchecked, so that is checked before its first use. */
  private static JarFile open(Path path) throws IOException {
    try (ZipFile plain = new ZipFile(path.toFile())) {
      ZipEntry manifest = plain.getEntry(JarFile.MANIFEST_NAME);
      if (manifest != null) {
        PartialJars.read(plain, manifest);
      }
      return new JarFile(path.toFile(), false, ZipFile.OPEN_READ, JAVA_17);
    }
  }

  /** It is thrown into whatever code needed the file, which may take it for an error of its own. */
  private static UncheckedIOException unreadable(String name, Path root, IOException cause) {
    var failure =
        new UncheckedIOException(
            "Cannot read " + name + " from " + root + ": " + cause.getMessage(), cause);
    Troubles.note(failure);
    return failure;
  }

  /** Call it before any resource is read. */
  void hide(Stamps hidden) {
    stamps = hidden;
  }

  /** Says which jars are the user's. The others stand in for parts of them, or come with Flink. */
  void ofUser(List<Path> jars) {
    usersOwn = jars.stream().map(jar -> jar.toAbsolutePath().normalize()).toList();
  }

  boolean isUsers(Item item) {
    return usersOwn.contains(item.root().path());
  }

  Stamps stamps() {
    return stamps;
  }

  List<Root> roots() {
    return roots;
  }

  @Nullable Item find(String name) {
    for (Root root : roots) {
      Item item = find(root, name);
      if (item != null) {
        return item;
      }
    }
    return null;
  }

  /** A job that asks for the manifest gets its own, as on a cluster, and not a stand-in's. */
  List<Item> findResources(String name) {
    List<Item> items = new ArrayList<>();
    for (Root root : roots) {
      Item item = find(root, name);
      if (item != null) {
        items.add(item);
      }
    }
    if (name.equals(JarFile.MANIFEST_NAME)) {
      items.sort(Comparator.comparing(item -> !usersOwn.contains(item.root().path())));
    }
    return items;
  }

  /** Every restart reads its resources again, so the first few are inflated only once. */
  synchronized byte[] readResource(Item item) {
    String path = item.root().place() + "/" + item.name();
    byte[] bytes = resources.get(path);
    if (bytes == null) {
      bytes = stamps.without(item.realName(), item.read());
      if (item.entry() == null || bytes.length > MOST_RESOURCE_BYTES - resourceBytes) {
        return bytes;
      }
      resources.put(path, bytes);
      resourceBytes += bytes.length;
    }
    // A stream shows its array to whatever it is transferred to.
    return bytes.clone();
  }

  long fingerprint(String name) {
    Item item = find(name);
    return item == null ? ABSENT : item.fingerprint();
  }

  /** Whether one of the jars or folders has this file. */
  public boolean has(String name) {
    return find(name) != null;
  }

  /** The names of the jars' entries that are files of this name, in any folder. */
  public List<String> entriesCalled(String fileName) {
    JarQuestions.search(fileName);
    return roots.stream()
        .flatMap(ClassPath::entriesOf)
        .filter(name -> name.endsWith("/" + fileName))
        .toList();
  }

  /** The names of all of a jar's entries, in order. */
  static List<String> list(Root root) {
    JarQuestions.listing();
    return entriesOf(root).toList();
  }

  private static Stream<String> entriesOf(Root root) {
    return Stream.ofNullable(root.jar()).flatMap(JarFile::stream).map(JarEntry::getName).sorted();
  }

  static @Nullable Item find(Root root, String name) {
    JarQuestions.entry(name);
    if (root.jar() != null) {
      JarEntry entry = root.jar().getJarEntry(name);
      return entry == null ? null : new Item(root, name, entry);
    }
    Path file = root.path().resolve(name).normalize();
    return file.startsWith(root.path()) && Files.isRegularFile(file)
        ? new Item(root, name, null)
        : null;
  }

  @Override
  public void close() {
    for (Root root : roots) {
      try {
        if (root.jar() != null) {
          root.jar().close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
