package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.rewrite.NumberedField;
import dev.tidemark.determinism.runtime.Control;
import java.lang.reflect.Field;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hears of each use of a static field of the job's own. A field has a number, and once its first
 * use has counted, each later one costs the read of one flag.
 */
public final class StaticUses {
  /** Is told of uses on the trial's thread. */
  public interface Listener {
    /** Whether the code that runs now is a task's. */
    boolean isInTask();

    /** It is called outside the trial's world, and may be called again for the same field. */
    void touched(Class<?> declaring, String field);
  }

  private static final StackWalker CALLERS =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** By number. A field that was numbered after the array was made has not counted yet. */
  private static boolean[] counted = {};

  private static @Nullable Listener listener;

  private StaticUses() {}

  public static void tell(Listener next) {
    listener = next;
    forget();
  }

  /** Has the next use of each field count again. */
  public static void forget() {
    Arrays.fill(counted, false);
  }

  /** The job's code uses the field with this number. */
  public static void of(int number) {
    boolean[] flags = counted;
    if (number >= flags.length || !flags[number]) {
      count(number);
    }
  }

  private static void count(int number) {
    Listener told = listenerOfTask();
    if (told == null) {
      return;
    }
    NumberedField name = NumberedField.of(number);
    if (Statics.isInitialising(name.className())) {
      return;
    }
    Control.suspend();
    try {
      told.touched(Class.forName(name.className(), false, callersLoader()), name.field());
      if (number >= counted.length) {
        counted = Arrays.copyOf(counted, 2 * number + 1);
      }
      counted[number] = true;
    } catch (ClassNotFoundException e) {
      throw new LinkageError(name + " was resolved, and yet its class cannot be found", e);
    } finally {
      Control.resume();
    }
  }

  private static ClassLoader callersLoader() {
    return CALLERS
        .walk(
            frames ->
                frames
                    .map(StackWalker.StackFrame::getDeclaringClass)
                    .filter(type -> type != StaticUses.class)
                    .findFirst())
        .orElseThrow()
        .getClassLoader();
  }

  /** Reflection reaches a static field, or makes a handle to it. */
  static void reflected(Field field) {
    Listener told = listenerOfTask();
    if (told != null && !Statics.isInitialising(field.getDeclaringClass().getName())) {
      Control.suspend();
      try {
        told.touched(field.getDeclaringClass(), field.getName());
      } finally {
        Control.resume();
      }
    }
  }

  private static @Nullable Listener listenerOfTask() {
    Listener told = listener;
    return told != null && Control.trial() != null && told.isInTask() ? told : null;
  }
}
