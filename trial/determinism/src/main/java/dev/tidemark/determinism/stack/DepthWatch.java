package dev.tidemark.determinism.stack;

import dev.tidemark.determinism.runtime.StackDepth;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Holds one commit's libraries to the limit on recursion, without counting their calls. Work runs
 * uncounted. If its stack never reached the {@link StackMark}, no count could have ended it, and
 * its result stands. Otherwise it is done again, in the end with counters, as is all of the
 * commit's later work. So no result depends on which way it was reached.
 */
public final class DepthWatch {
  /** It is an error, so that it passes all handlers, and nothing keeps a result of that work. */
  private static final class Uncounted extends VirtualMachineError {
    private static final long serialVersionUID = 1;
  }

  /** A first try loads classes and interprets them, which can take twice the stack of a second. */
  private static final int UNCOUNTED_RETRIES = 1;

  private int deepTries;
  private volatile boolean isBounded;
  private volatile boolean counts = !StackMark.IS_AVAILABLE;
  private volatile boolean reachedTheMark;

  /**
   * Does work that calls {@link #bounded}, from its start again if that asks for it.
   *
   * @param undo takes back what the earlier try has shown to others
   */
  public static <T> T retrying(Supplier<T> work, Runnable undo) {
    while (true) {
      try {
        return work.get();
      } catch (Uncounted atMostTwiceForEachCommit) {
        undo.run();
      }
    }
  }

  /** Call it within {@link #retrying}. Outside such work, libraries have no limit but the JVM's. */
  public <T> T bounded(Supplier<T> work) {
    T result;
    isBounded = true;
    try {
      result = work.get();
    } finally {
      isBounded = false;
    }
    if (reachedTheMark && !counts) {
      reachedTheMark = false;
      if (++deepTries > UNCOUNTED_RETRIES) {
        LibraryCounters.add();
        counts = true;
      }
      throw new Uncounted();
    }
    return result;
  }

  /** Call it first of all on a trial's thread, with all that the thread does. */
  public <T> T onTrialsThread(Supplier<T> work) {
    StackDepth.countLibraries(isBounded && counts);
    if (!isBounded || counts) {
      return work.get();
    }
    Optional<StackMark> mark = StackMark.onThisThread();
    try {
      return work.get();
    } finally {
      if (mark.map(StackMark::isOverwritten).orElse(true)) {
        reachedTheMark = true;
      }
    }
  }
}
