package dev.tidemark.determinism.runtime;

/**
 * Ends a deep recursion by its count of frames. A compiled frame is several times smaller than an
 * interpreted one, so a limit in bytes would depend on how warm the runner is.
 */
public final class StackDepth {
  /** More than a task manager's stack of 1 MiB holds, before its code is compiled. */
  private static final int MOST_FRAMES = 20_000;

  /** Counting frames is dear, but each call may bring a dozen of the JDK's with it. */
  private static final int CALLS_PER_COUNT = 1_024;

  /** These are most of a library's calls, and are seldom part of a recursion. */
  private static final int OTHER_CALLS_PER_COUNT = 8_192;

  /** Apart, since a library's caches may spare it some. */
  private static int libraryCalls;

  private static int otherCalls;
  private static int calls;

  private StackDepth() {}

  /** So that no step's calls move the moments at which a later one is counted. */
  public static void nextStep() {
    libraryCalls = 0;
    otherCalls = 0;
    calls = 0;
  }

  /** Begins each method of the job's own, and those in which the JDK recurses on a job's data. */
  public static void called() {
    if (Control.trial() != null && ++calls >= CALLS_PER_COUNT) {
      calls = 0;
      count();
    }
  }

  /** Begins each method of a library that may recurse. */
  public static void calledInLibrary() {
    if (Control.trial() != null && ++libraryCalls >= CALLS_PER_COUNT) {
      libraryCalls = 0;
      count();
    }
  }

  /** Begins each other method of a library that could be part of a cycle across classes. */
  public static void calledElsewhere() {
    if (Control.trial() != null && ++otherCalls >= OTHER_CALLS_PER_COUNT) {
      otherCalls = 0;
      count();
    }
  }

  private static void count() {
    Control.suspend();
    try {
      if (Control.services().isDeeperThan(MOST_FRAMES)) {
        StackOverflowError overflow = new StackOverflowError();
        Troubles.caught(overflow);
        throw overflow;
      }
    } finally {
      Control.resume();
    }
  }
}
