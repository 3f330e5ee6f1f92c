package dev.tidemark.determinism.load;

import dev.tidemark.determinism.runtime.Gate;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * Stands for the methods of {@link Attributes}. A job that asks for a line which was taken out as a
 * stamp is refused, since it would get null here and a value in production.
 */
public final class ManifestLines {
  private ManifestLines() {}

  public static @Nullable String getValue(Attributes lines, String name) {
    return unlessHidden(lines.getValue(name), name);
  }

  public static @Nullable String getValue(Attributes lines, Attributes.Name name) {
    return unlessHidden(lines.getValue(name), String.valueOf(name));
  }

  private static @Nullable String unlessHidden(@Nullable String value, String name) {
    if (value == null
        && Thread.currentThread().getContextClassLoader() instanceof Layer layer
        && Resources.unobserved(() -> layer.classPath().stamps().hidesLine(name))) {
      Gate.readsStampsIn(JarFile.MANIFEST_NAME);
    }
    return value;
  }
}
