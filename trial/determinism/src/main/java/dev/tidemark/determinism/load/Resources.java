package dev.tidemark.determinism.load;

import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.runtime.Gate;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A pipeline's resources, which a trial may read though it may not use files. */
final class Resources {
  private Resources() {}

  static List<URL> find(ClassPath classPath, String name) {
    return unobserved(
        () -> classPath.findAll(name).stream().map(item -> JarUrls.of(classPath, item)).toList());
  }

  /** Null if the root has no such file. A file of build stamps is refused. */
  static byte @Nullable [] read(ClassPath classPath, ClassPath.Root root, String name) {
    ClassPath.Item item = unobserved(() -> ClassPath.find(root, name));
    if (item == null) {
      return null;
    }
    byte[] content = unobserved(() -> classPath.readResource(item));
    if (unobserved(() -> classPath.stamps().isRemoved(content))) {
      Gate.readsStampsIn(item.realName());
    }
    return content;
  }

  /** Where all of a pipeline's classes say that they come from. It has no content. */
  static URL codeSource() {
    URLStreamHandler handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) {
            return new URLConnection(url) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() {
                return InputStream.nullInputStream();
              }
            };
          }
        };
    try {
      return new URL("pipeline", "", -1, "/", handler);
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T> T unobserved(Supplier<T> work) {
    Control.suspend();
    try {
      return work.get();
    } finally {
      Control.resume();
    }
  }
}
