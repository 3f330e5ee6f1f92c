package dev.tidemark.flink.task;

import dev.tidemark.determinism.RefusedError;
import dev.tidemark.flink.plan.Linking;
import dev.tidemark.sim.spi.EngineFailure;
import dev.tidemark.sim.spi.Killed;
import java.util.concurrent.ExecutionException;
import org.apache.flink.core.fs.UnsupportedFileSystemSchemeException;
import org.apache.flink.runtime.taskmanager.AsynchronousException;
import org.apache.flink.streaming.runtime.tasks.ExceptionInChainedOperatorException;
import org.apache.flink.streaming.runtime.tasks.TimerException;

/** Sees through the exceptions that Flink wraps around a failure. */
public final class Failures {
  private static final int MAX_CAUSES = 64;

  private Failures() {}

  /** What a failure outside any task is reported as. */
  public static Throwable reported(Throwable failure) {
    try {
      return unwrapped(new ExecutionException(failure));
    } catch (Error notTheJobs) {
      return notTheJobs;
    }
  }

  /**
   * The failure without the wrappers that only say where it passed. If a cause is not the job's
   * doing, such as its death or a lack of memory, that is thrown instead.
   */
  static Exception unwrapped(Exception failure) {
    Exception told = failure;
    Throwable cause = failure;
    for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++) {
      if (cause instanceof Killed
          || cause instanceof EngineFailure
          || cause instanceof RefusedError
          || cause instanceof OutOfMemoryError) {
        throw (Error) cause;
      }
      if (cause instanceof UnsupportedFileSystemSchemeException) {
        throw new EngineFailure(
            "The job uses a file system that a cluster has as a plugin, and a trial lacks. Bind its operator to an output under pipeline.bindings. "
                + cause.getMessage());
      }
      if (cause instanceof LinkageError unlinked) {
        requireLinked(unlinked);
      }
      if (isWrapper(told) && told.getCause() instanceof Exception inner) {
        told = inner;
      }
      cause = cause.getCause();
    }
    return told;
  }

  /**
   * The job may link on the Flink and Java that it was built for, so this is not held against it.
   */
  static void requireLinked(LinkageError error) {
    if (error instanceof IncompatibleClassChangeError
        || error instanceof VerifyError
        || error instanceof BootstrapMethodError
        || error.getCause() instanceof ClassNotFoundException) {
      throw new EngineFailure(Linking.advice(error));
    }
  }

  private static boolean isWrapper(Exception failure) {
    return failure instanceof ExceptionInChainedOperatorException
        || failure instanceof AsynchronousException
        || failure instanceof TimerException
        || failure instanceof ExecutionException;
  }
}
