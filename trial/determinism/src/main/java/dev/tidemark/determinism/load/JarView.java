package dev.tidemark.determinism.load;

import dev.tidemark.determinism.runtime.Control;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;

/**
 * One of a pipeline's jars as its code may see it. Each entry is read as a resource is. The order
 * and the times of the entries differ between a worker's copy and the user's, and so do not show.
 */
final class JarView extends JarFile {
  private final ClassPath classPath;
  private final ClassPath.Root root;
  private final String name;

  private JarView(ClassPath classPath, ClassPath.Root root, String name) throws IOException {
    super(root.path().toFile(), false);
    super.close();
    this.classPath = classPath;
    this.root = root;
    this.name = name;
  }

  static JarFile of(ClassPath classPath, ClassPath.Root root, String name) throws IOException {
    if (root.jar() == null) {
      throw new IOException(name + " stands for a folder of classes.");
    }
    Control.suspend();
    try {
      return new JarView(classPath, root, name);
    } finally {
      Control.resume();
    }
  }

  static @Nullable Manifest manifestOf(ClassPath classPath, ClassPath.Root root)
      throws IOException {
    InputStream content = Resources.open(classPath, root, MANIFEST_NAME);
    if (content == null) {
      return null;
    }
    Manifest manifest = new Manifest();
    ManifestLines.read(manifest, content);
    return manifest;
  }

  @Override
  public @Nullable Manifest getManifest() throws IOException {
    return manifestOf(classPath, root);
  }

  @Override
  public @Nullable ZipEntry getEntry(String entry) {
    return Resources.unobserved(() -> ClassPath.find(root, entry)) == null
        ? null
        : new Entry(entry);
  }

  @Override
  public synchronized @Nullable InputStream getInputStream(ZipEntry entry) {
    return Resources.open(classPath, root, entry.getName());
  }

  @Override
  public Stream<JarEntry> stream() {
    return names().stream().map(Entry::new);
  }

  @Override
  public Stream<JarEntry> versionedStream() {
    return stream();
  }

  @Override
  public Enumeration<JarEntry> entries() {
    return Collections.enumeration(stream().toList());
  }

  @Override
  public int size() {
    return names().size();
  }

  private List<String> names() {
    return Resources.unobserved(() -> ClassPath.list(root));
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public String toString() {
    return name;
  }

  @Override
  public @Nullable String getComment() {
    return null;
  }

  @Override
  public void close() {}

  private final class Entry extends JarEntry {
    Entry(String entry) {
      super(entry);
    }

    @Override
    public long getSize() {
      try {
        return Objects.requireNonNull(Resources.open(classPath, root, getName())).available();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
