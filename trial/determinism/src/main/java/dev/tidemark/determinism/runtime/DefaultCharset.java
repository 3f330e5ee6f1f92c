package dev.tidemark.determinism.runtime;

import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/** What {@code Charset.defaultCharset} gives in a trial. */
public final class DefaultCharset {
  private static @Nullable Charset chosen;

  private DefaultCharset() {}

  public static void choose(Charset charset) {
    chosen = charset;
  }

  /** Work that outlives a trial keeps the JVM's own. */
  public static boolean applies() {
    return chosen != null && Control.isControlled() && !Control.isBeyondTrial();
  }

  public static @Nullable Charset chosen() {
    return chosen;
  }
}
