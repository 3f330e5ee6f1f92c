package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.rewrite.StrictCalls;
import org.jspecify.annotations.Nullable;

/** Gets each class that an engine's compiler is about to define. */
public final class GeneratedCode {
  private GeneratedCode() {}

  public static byte @Nullable [] strict(byte @Nullable [] classFile) {
    return classFile == null ? null : StrictCalls.in(classFile);
  }
}
