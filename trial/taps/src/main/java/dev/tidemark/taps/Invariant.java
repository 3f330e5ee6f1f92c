package dev.tidemark.taps;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * What must hold in the simulator and the oracle whatever the job does. A breach is the harness's
 * fault: it makes the trial inconclusive, where going on could give a wrong verdict.
 *
 * <p>Many are checked inside a call of the job's, which could catch the exception or be blamed for
 * it. So the first breach is also kept. A JVM runs one trial at a time.
 */
public final class Invariant {
  private static final AtomicReference<@Nullable IllegalStateException> BREACH =
      new AtomicReference<>();

  private Invariant() {}

  /** The state is shown only if the rule is broken. */
  public static void check(boolean holds, String rule, Object state) {
    if (!holds) {
      IllegalStateException broken =
          new IllegalStateException("An invariant is broken: " + rule + " (" + state + ")");
      BREACH.compareAndSet(null, broken);
      throw broken;
    }
  }

  /** The first since {@link #forget}, whoever caught it. */
  public static @Nullable IllegalStateException breach() {
    return BREACH.get();
  }

  public static void forget() {
    BREACH.set(null);
  }
}
