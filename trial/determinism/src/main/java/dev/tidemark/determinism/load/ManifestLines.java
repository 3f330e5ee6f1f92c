package dev.tidemark.determinism.load;

import dev.tidemark.determinism.hooks.JdkFields;
import dev.tidemark.determinism.runtime.Gate;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.AbstractMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * A manifest from which stamps were taken out. A job may parse it and ask for another line by name,
 * since that answer is the same in production. Every other look at it could depend on a stamp and
 * is refused: at its text, at all of its lines, or at their number.
 */
public final class ManifestLines {
  private ManifestLines() {}

  /** The manifest's text, which only {@link Manifest} can read without a refusal. */
  static InputStream guarded(byte[] content, Stamps stamps) {
    return new Text(new ByteArrayInputStream(content), stamps);
  }

  /** Stands for {@link Manifest#read}. */
  public static void read(Manifest manifest, InputStream in) throws IOException {
    manifest.read(manifest.getClass() == Manifest.class ? before(in) : in);
    after(manifest, in);
  }

  /** Gives {@link Manifest}'s constructor the stream to read in place of this one. */
  public static InputStream before(InputStream in) {
    return in instanceof Text text ? text.content : in;
  }

  /** Called once the manifest has read the stream. */
  public static void after(Manifest manifest, InputStream in) {
    if (in instanceof Text text) {
      Attributes main = manifest.getMainAttributes();
      JdkFields.replaceMapOf(main, new Lines(new LinkedHashMap<>(main), text.stamps));
    }
  }

  private static void refuse() {
    Gate.readsStampsIn(JarFile.MANIFEST_NAME);
  }

  private static final class Text extends InputStream {
    private final ByteArrayInputStream content;
    private final Stamps stamps;

    Text(ByteArrayInputStream content, Stamps stamps) {
      this.content = content;
      this.stamps = stamps;
    }

    @Override
    public int read() {
      refuse();
      return content.read();
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      refuse();
      return content.read(into, offset, length);
    }

    @Override
    public int available() {
      refuse();
      return content.available();
    }
  }

  /** {@link AbstractMap} answers every question that names no line through {@link #entrySet}. */
  private static final class Lines extends AbstractMap<Object, Object> {
    private final Map<Object, Object> shown;
    private final Stamps stamps;

    Lines(Map<Object, Object> shown, Stamps stamps) {
      this.shown = shown;
      this.stamps = stamps;
    }

    @Override
    public @Nullable Object get(@Nullable Object name) {
      return unlessHidden(name).get(name);
    }

    @Override
    public boolean containsKey(@Nullable Object name) {
      return unlessHidden(name).containsKey(name);
    }

    @Override
    public @Nullable Object put(Object name, Object value) {
      return unlessHidden(name).put(name, value);
    }

    @Override
    public Set<Entry<Object, Object>> entrySet() {
      refuse();
      return shown.entrySet();
    }

    private Map<Object, Object> unlessHidden(@Nullable Object name) {
      if (name instanceof Attributes.Name
          && Resources.unobserved(() -> stamps.hidesLine(name.toString()))) {
        refuse();
      }
      return shown;
    }
  }
}
