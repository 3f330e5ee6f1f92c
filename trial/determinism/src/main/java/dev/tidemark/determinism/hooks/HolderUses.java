package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import org.jspecify.annotations.Nullable;

/**
 * Hears of each use of an instance field through which a task and its executor could race. A job
 * with no work pending pays the read of one flag.
 */
public final class HolderUses {
  /** What code does to a field, from the mildest on. */
  public enum Use {
    READ,
    /** It assigns a volatile field. That races only with another thread that does so too. */
    PUBLISH,
    /** It assigns a plain field, or gets an object that it may change. */
    CHANGE;

    public boolean racesWith(Use other) {
      return this == CHANGE || other == CHANGE || (this == PUBLISH && other == PUBLISH);
    }
  }

  /**
   * Is told of uses on the trial's thread, with the field as {@code Class.field}. Its owner is null
   * if that is not known.
   */
  public interface Listener {
    void used(@Nullable Object owner, String field, Use use);
  }

  private static boolean listens;
  private static @Nullable Listener listener;

  private HolderUses() {}

  public static void tell(Listener next) {
    listener = next;
    listens = false;
  }

  public static void listen(boolean now) {
    listens = now;
  }

  public static void reads(@Nullable Object owner, String field) {
    if (listens) {
      report(owner, field, Use.READ);
    }
  }

  public static void mayChange(@Nullable Object owner, String field) {
    if (listens) {
      report(owner, field, Use.CHANGE);
    }
  }

  public static void publishes(@Nullable Object owner, String field) {
    if (listens) {
      report(owner, field, Use.PUBLISH);
    }
  }

  private static void report(@Nullable Object owner, String field, Use use) {
    Listener told = listener;
    if (told != null && Control.trial() != null) {
      told.used(owner, field, use);
    }
  }
}
