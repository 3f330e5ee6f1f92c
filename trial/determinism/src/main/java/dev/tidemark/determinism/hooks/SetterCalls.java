package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.rewrite.NumberedField;
import dev.tidemark.determinism.runtime.Control;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hears of the job's calls that may change a library's object. A task may change a shared object,
 * use it, and put it back as it was, so a look at the end of a trial is not enough.
 */
public final class SetterCalls {
  /** Is called on the trial's thread, outside the trial's world. */
  public interface Listener {
    /**
     * Looks for changes to the shared objects of this type, and says whether there are any such.
     */
    boolean lookAt(String typeName);
  }

  /** A look takes many microseconds, so only so many of a method's first calls all get one. */
  private static final int FIRST_CALLS = 32;

  /** It is a prime, so that later looks do not always fall on the call that puts a value back. */
  private static final int CALLS_BETWEEN_LOOKS = 1_009;

  private static final int NEVER_LOOKED_AT = -1;

  /** By a method's number, the calls so far. */
  private static int[] calls = {};

  private static @Nullable Listener listener;

  private SetterCalls() {}

  /** There are more objects to look at, or none at all. */
  public static void tell(@Nullable Listener next) {
    listener = next;
    Arrays.fill(calls, 0);
  }

  /** The job's code has called the method with this number. */
  public static void made(int number) {
    Listener told = listener;
    if (told != null && (number >= calls.length || calls[number] != NEVER_LOOKED_AT)) {
      count(told, number);
    }
  }

  private static void count(Listener told, int number) {
    if (Control.trial() == null) {
      return;
    }
    if (number >= calls.length) {
      calls = Arrays.copyOf(calls, 2 * number + 1);
    }
    int before = calls[number]++;
    if (before < FIRST_CALLS || before % CALLS_BETWEEN_LOOKS == 0) {
      Control.suspend();
      try {
        if (!told.lookAt(NumberedField.of(number).className())) {
          calls[number] = NEVER_LOOKED_AT;
        }
      } finally {
        Control.resume();
      }
    }
  }
}
