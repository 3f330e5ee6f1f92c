package dev.tidemark.determinism.load;

import dev.tidemark.determinism.rewrite.KnownLibraries;
import dev.tidemark.determinism.runtime.Control;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** A commit's own classes: all in its jars that are not well-known libraries. */
final class CommitLayer extends Layer {
  static {
    registerAsParallelCapable();
  }

  private final ClassPath classPath;
  private final LibraryLayer libraries;
  private final String ownPrefix;
  private final @Nullable ClassEditor editor;

  /** Deserialization asks for each class of each object, and the JVM's own look-up is slow. */
  private final Map<String, Class<?>> byName = new ConcurrentHashMap<>();

  CommitLayer(
      ClassPath classPath, LibraryLayer libraries, String ownPrefix, @Nullable ClassEditor editor) {
    super(
        libraries.getParent(),
        libraries.parentFirst,
        libraries.returnTypes != null,
        name -> KnownLibraries.isJobsOwn(name, ownPrefix));
    this.classPath = classPath;
    this.libraries = libraries;
    this.ownPrefix = ownPrefix;
    this.editor = editor;
  }

  @Override
  byte[] codeOf(String className, ClassPath.Item classFile) {
    return editor != null
            && classPath.isUsers(classFile)
            && KnownLibraries.isJobsOwn(className, ownPrefix)
        ? editor.edit(classFile.read(), this::visibleClassFile)
        : classFile.read();
  }

  private byte @Nullable [] visibleClassFile(String internalName) {
    String file = internalName + ".class";
    ClassPath.Item own = classPath.find(file);
    if (own != null) {
      return own.read();
    }
    ClassLoader owner = internalName.startsWith("java/") ? getPlatformClassLoader() : getParent();
    try (InputStream in = owner.getResourceAsStream(file)) {
      return in == null ? null : in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  LibraryLayer libraries() {
    return libraries;
  }

  @Override
  boolean defines(String className) {
    return !LibraryLayer.isLibrary(className);
  }

  @Override
  Class<?> loadFromOtherLayer(String className) throws ClassNotFoundException {
    return libraries.loadClass(className);
  }

  @Override
  ClassPath.@Nullable Item findClassFile(String fileName) {
    return classPath.find(fileName);
  }

  /** Describes its package. A library's is not, as it stays for commits with other manifests. */
  @Override
  void beforeDefining(String className, ClassPath.Item classFile) {
    String name = className.substring(0, Math.max(0, className.lastIndexOf('.')));
    Manifest manifest =
        name.isEmpty() || getDefinedPackage(name) != null ? null : classFile.manifest();
    if (manifest != null) {
      if (!Control.isPatched()) {
        packageIsRead();
      }
      Attributes own =
          Objects.requireNonNullElseGet(
              manifest.getAttributes(name.replace('.', '/') + "/"), Attributes::new);
      Attributes all = new Attributes(manifest.getMainAttributes());
      all.putAll(own);
      definePackage(
          name,
          all.getValue(Attributes.Name.SPECIFICATION_TITLE),
          all.getValue(Attributes.Name.SPECIFICATION_VERSION),
          all.getValue(Attributes.Name.SPECIFICATION_VENDOR),
          all.getValue(Attributes.Name.IMPLEMENTATION_TITLE),
          all.getValue(Attributes.Name.IMPLEMENTATION_VERSION),
          all.getValue(Attributes.Name.IMPLEMENTATION_VENDOR),
          null);
    }
  }

  /** Most jobs never ask, so a commit that changes only its version runs the same trials. */
  @Override
  public void packageIsRead() {
    JarQuestions.entry(JarFile.MANIFEST_NAME);
  }

  @Override
  ClassPath classPath() {
    return classPath;
  }

  @Override
  Object lock() {
    return libraries;
  }

  @Override
  public Class<?> named(String name) throws ClassNotFoundException {
    Class<?> type = byName.get(name);
    if (type == null) {
      type = Class.forName(name, false, this);
      byName.put(name, type);
    }
    return type;
  }

  @Override
  public ClassLoader entryLoader() {
    return this;
  }
}
