package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hears of each write to a field of the job's own, just before it, and of reads of its static ones.
 */
public final class FieldWrites {
  private static @Nullable Consumer<Object> ofObjects;
  private static @Nullable Consumer<String> ofStatics;
  private static @Nullable BiConsumer<String, String> ofReads;

  private FieldWrites() {}

  /** The listener is given the object that is written to. */
  public static void onObject(@Nullable Consumer<Object> listener) {
    ofObjects = listener;
  }

  /**
   * Each listener is given the field, as {@code package.Class.field}. That of reads is also given
   * the reader, as {@code package/Class.method}.
   */
  public static void onStatic(Consumer<String> writes, BiConsumer<String, String> reads) {
    ofStatics = writes;
    ofReads = reads;
  }

  public static void toObject(@Nullable Object target) {
    Consumer<Object> listener = ofObjects;
    if (listener != null && target != null && Control.trial() != null) {
      listener.accept(target);
    }
  }

  public static void toStatic(String field) {
    Consumer<String> listener = ofStatics;
    if (listener != null && Control.trial() != null) {
      listener.accept(field);
    }
  }

  public static void fromStatic(String field, String method) {
    BiConsumer<String, String> listener = ofReads;
    if (listener != null && Control.trial() != null) {
      listener.accept(field, method);
    }
  }
}
