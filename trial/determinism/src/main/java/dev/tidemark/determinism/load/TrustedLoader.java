package dev.tidemark.determinism.load;

import dev.tidemark.determinism.rewrite.EngineLibraries;
import dev.tidemark.determinism.rewrite.Plans;
import dev.tidemark.determinism.rewrite.Rewriter;
import dev.tidemark.determinism.rewrite.StrictCalls;
import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.runtime.ResettingLoader;
import dev.tidemark.determinism.stack.LibraryCounters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * An engine's own classes: their calls are controlled, and only those of its {@link EngineLibraries
 * libraries} are reset.
 */
public final class TrustedLoader extends URLClassLoader implements ResettingLoader {
  static {
    // For Preloads.
    registerAsParallelCapable();
  }

  private final ClassPath classPath;
  private final Map<Path, CodeSource> sources = new ConcurrentHashMap<>();

  /** Whoever asks it holds its lock, and loads no class of this loader's meanwhile. */
  private final Plans plans = new Plans(this::resettableClassFile);

  private final Guards guards = new Guards(this, plans);

  public TrustedLoader(List<Path> jars, ClassLoader parent) {
    super(jars.stream().map(TrustedLoader::url).toArray(URL[]::new), parent);
    this.classPath = new ClassPath(jars);
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    Control.suspend();
    try {
      return Hooks.isHook(name) ? Hooks.load(name) : super.loadClass(name, resolve);
    } finally {
      Control.resume();
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    ClassPath.Item item = classPath.find(name.replace('.', '/') + ".class");
    if (item == null) {
      throw new ClassNotFoundException(name);
    }
    CodeSource source =
        sources.computeIfAbsent(
            item.root().path(), jar -> new CodeSource(url(jar), (CodeSigner[]) null));
    describePackage(name.substring(0, Math.max(0, name.lastIndexOf('.'))), item, source);
    byte[] compiled = item.read();
    byte[] rewritten = Hooks.rewriting(name, () -> rewrite(name, compiled));
    byte[] classFile = LibraryCounters.unlessTheyCanWait(this, name, rewritten);
    return defineClass(name, classFile, 0, classFile.length, source);
  }

  private void describePackage(String name, ClassPath.Item item, CodeSource source) {
    synchronized (sources) {
      Manifest manifest = getDefinedPackage(name) == null ? item.manifest() : null;
      if (manifest != null) {
        definePackage(name, manifest, source.getLocation());
      }
    }
  }

  private byte[] rewrite(String name, byte[] compiled) {
    synchronized (plans) {
      return Rewriter.trusted(StrictCalls.inClassesOf(name, compiled), plans);
    }
  }

  byte @Nullable [] resettableClassFile(String internalName) {
    ClassPath.Item item =
        EngineLibraries.has(internalName) ? classPath.find(internalName + ".class") : null;
    byte[] classFile = item == null ? null : item.read();
    return classFile != null && EngineLibraries.mayBeReset(classFile) ? classFile : null;
  }

  @Override
  public void initialise(Class<?> type) {
    guardOf(type).ifPresent(Guards::pass);
  }

  private synchronized Optional<MethodHandle> guardOf(Class<?> type) {
    return Resources.unobserved(() -> guards.of(type));
  }

  private static URL url(Path path) {
    try {
      return path.toUri().toURL();
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    classPath.close();
    super.close();
  }
}
