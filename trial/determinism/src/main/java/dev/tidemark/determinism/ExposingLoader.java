package dev.tidemark.determinism;

import java.io.IOException;
import java.net.URL;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shows the JDK and some packages of another loader, so that the harness's libraries stay hidden.
 */
final class ExposingLoader extends ClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final ClassLoader source;
  private final List<String> prefixes;

  ExposingLoader(ClassLoader source, List<String> prefixes) {
    super(getPlatformClassLoader());
    this.source = source;
    this.prefixes = List.copyOf(prefixes);
  }

  boolean shows(ClassLoader otherSource, List<String> otherPrefixes) {
    return source == otherSource && prefixes.equals(otherPrefixes);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (!exposes(name)) {
      throw new ClassNotFoundException(name);
    }
    return source.loadClass(name);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    return exposes(name.replace('/', '.')) ? source.getResource(name) : null;
  }

  @Override
  protected Enumeration<URL> findResources(String name) throws IOException {
    return exposes(name.replace('/', '.'))
        ? source.getResources(name)
        : Collections.emptyEnumeration();
  }

  private boolean exposes(String name) {
    for (String prefix : prefixes) {
      if (name.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
