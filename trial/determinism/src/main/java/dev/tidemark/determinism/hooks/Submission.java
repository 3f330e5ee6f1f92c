package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Action;
import dev.tidemark.determinism.runtime.ClientFiles;
import dev.tidemark.determinism.runtime.Control;
import java.util.concurrent.CountDownLatch;

/**
 * What a job's main method may do once it has submitted its job. It may exit, or wait for good, and
 * neither is held against the trial. Both only unwind it.
 */
public final class Submission {
  /** Unwinds a main method that has nothing more to submit. */
  public static final class Done extends Error {
    private static final long serialVersionUID = 1;

    private Done() {
      super("the job was submitted", null, false, false);
    }
  }

  /** A main method that has slept so often is only keeping its process alive. */
  private static final int MOST_SLEEPS = 1_000;

  private static boolean submitted;
  private static boolean unwinding;
  private static int sleeps;

  private Submission() {}

  /** The main method goes on. */
  public static void made() {
    submitted = true;
  }

  /** The main method goes on as if its job had ended. An action that is refused only unwinds it. */
  public static void ended() {
    unwinding = true;
  }

  /** In production no handler would run now, so nothing that one tries is the job's doing. */
  public static Done unwind() {
    unwinding = true;
    return new Done();
  }

  /** No main method is running. */
  public static void reset() {
    ClientFiles.unmount();
    submitted = false;
    unwinding = false;
    sleeps = 0;
  }

  /** Call it before an action is refused. */
  public static void unwindInPlaceOf(Action action) {
    if (unwinding || (submitted && action == Action.EXIT)) {
      throw unwind();
    }
  }

  static void beforeSleep() {
    if (submitted && ++sleeps > MOST_SLEEPS) {
      throw unwind();
    }
  }

  private static void beforeEndlessWait() {
    if (submitted && Control.trial() != null) {
      throw unwind();
    }
  }

  public static void join(Thread thread) throws InterruptedException {
    beforeEndlessWait();
    thread.join();
  }

  public static void await(CountDownLatch latch) throws InterruptedException {
    if (latch.getCount() > 0) {
      beforeEndlessWait();
    }
    latch.await();
  }

  public static void waitOn(Object monitor) throws InterruptedException {
    beforeEndlessWait();
    Waits.waitOn(monitor);
  }
}
