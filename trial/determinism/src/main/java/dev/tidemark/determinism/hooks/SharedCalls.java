package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Control;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hears of each call that the job's code makes on a library's object. A task may change a shared
 * object, use it, and put it back as it was, so a comparison at the end of a trial is not enough.
 * One before every call on that object is: the use and the putting back are both such calls.
 */
public final class SharedCalls {
  private record Watch(Object object, Runnable compare) {}

  private static final int BUCKETS = 1 << 12;

  /**
   * By the hash of their class's name, since the hash of an object's identity would have to be made
   * for each object that the job calls. It is null while the tasks share no object with setters.
   */
  private static Watch @Nullable [][] watches;

  private SharedCalls() {}

  /** The comparison is run on the trial's thread, outside the trial's world. */
  public static void watch(Object object, Runnable compare) {
    Watch[][] all = watches == null ? new Watch[BUCKETS][] : watches;
    Watch[] alike = all[bucketOf(object)];
    alike = alike == null ? new Watch[1] : Arrays.copyOf(alike, alike.length + 1);
    alike[alike.length - 1] = new Watch(object, compare);
    all[bucketOf(object)] = alike;
    watches = all;
  }

  public static void forget() {
    watches = null;
  }

  /** The job's code is about to call a method of this object. */
  public static void before(@Nullable Object receiver) {
    var all = watches;
    if (all != null && receiver != null) {
      Watch[] alike = all[bucketOf(receiver)];
      if (alike != null) {
        compare(alike, receiver);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static void compare(Watch[] alike, Object receiver) {
    for (Watch watch : alike) {
      if (watch.object == receiver && Control.trial() != null) {
        Control.suspend();
        try {
          watch.compare.run();
        } finally {
          Control.resume();
        }
      }
    }
  }

  private static int bucketOf(Object object) {
    return object.getClass().getName().hashCode() & (BUCKETS - 1);
  }
}
