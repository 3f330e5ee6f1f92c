package dev.tidemark.determinism.load;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The URLs of a pipeline's resources. They have the form that they have on a cluster, since a job
 * finds its manifest by that, and say nothing of where this machine keeps the jar.
 */
public final class JarUrls {
  private static final String FOLDER = "file:/pipeline/";
  private static final Pattern PATH = Pattern.compile(FOLDER + "(\\d{1,9})\\.jar!/(.*)");

  private JarUrls() {}

  static URL of(ClassPath classPath, ClassPath.Item item) {
    URLStreamHandler handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) throws IOException {
            return new Connection(classPath, url);
          }
        };
    try {
      return new URL("jar", "", -1, FOLDER + item.root().name() + "!/" + item.name(), handler);
    } catch (MalformedURLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stands for the method of {@link URL}. One that a job has made from text lacks our handler. */
  public static URLConnection openConnection(URL url) throws IOException {
    URLConnection own = url.openConnection();
    return !(own instanceof Connection)
            && url.getProtocol().equals("jar")
            && url.getFile().startsWith(FOLDER)
            && Thread.currentThread().getContextClassLoader() instanceof Layer layer
        ? new Connection(layer.classPath(), url)
        : own;
  }

  /** Likewise. */
  public static InputStream openStream(URL url) throws IOException {
    return openConnection(url).getInputStream();
  }

  private static final class Connection extends JarURLConnection {
    private final ClassPath classPath;
    private final ClassPath.Root root;
    private final String entry;

    Connection(ClassPath classPath, URL url) throws IOException {
      super(url);
      this.classPath = classPath;
      Matcher path = PATH.matcher(url.getFile());
      if (!path.matches() || Integer.parseInt(path.group(1)) >= classPath.roots().size()) {
        throw new FileNotFoundException(url.toString());
      }
      root = classPath.roots().get(Integer.parseInt(path.group(1)));
      entry = path.group(2);
    }

    @Override
    public void connect() {}

    @Override
    public InputStream getInputStream() throws IOException {
      InputStream content = Resources.open(classPath, root, entry);
      if (content == null) {
        throw new FileNotFoundException(url.toString());
      }
      return content;
    }

    @Override
    public @Nullable Manifest getManifest() throws IOException {
      return JarView.manifestOf(classPath, root);
    }

    @Override
    public JarFile getJarFile() throws IOException {
      return JarView.of(classPath, root, getJarFileURL().getPath());
    }
  }
}
