package dev.tidemark.worker.supervision;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A runner's processes. One that is isolated has three: {@code unshare}, the shell that is the
 * first of its namespace, and the JVM. Each ends with the others.
 */
final class RunnerProcess {
  private static final int END_SECONDS = 10;
  private static final int KILLED = 137;

  /** What {@code isolate.sh} gives for the JVM's exit code 1. */
  private static final int FAILED_WITHIN = 125;

  private final Process child;
  private final boolean isolated;
  private volatile @Nullable ProcessHandle jvm;

  RunnerProcess(Process child, boolean isolated) {
    this.child = child;
    this.isolated = isolated;
    Usage.makeExpendable(child.toHandle());
  }

  /** Until the JVM has started, this may be a process that prepares for it. */
  ProcessHandle jvm() {
    ProcessHandle known = jvm;
    if (known != null) {
      return known;
    }
    Optional<ProcessHandle> inner =
        isolated ? child.children().flatMap(ProcessHandle::children).findFirst() : Optional.empty();
    return inner.orElse(child.toHandle());
  }

  void jvmHasStarted() {
    ProcessHandle started = jvm();
    jvm = started;
    Usage.makeExpendable(started);
  }

  boolean isAlive() {
    return child.isAlive();
  }

  /** As the JVM's own would be. Call it once the child has ended. */
  int exitCode() {
    int code = child.exitValue();
    if (isolated && jvm != null && code == 1) {
      return KILLED;
    }
    return isolated && code == FAILED_WITHIN ? 1 : code;
  }

  /** The JVM goes first, so that its memory is free once {@link #awaitEnd} returns. */
  void kill() {
    ProcessHandle known = jvm;
    (known == null ? child.toHandle() : known).destroyForcibly();
  }

  /** Whether it has ended within a while. */
  boolean awaitEnd() throws InterruptedException {
    try {
      return child.waitFor(END_SECONDS, SECONDS);
    } finally {
      child.toHandle().destroyForcibly();
    }
  }
}
