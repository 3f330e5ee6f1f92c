package dev.tidemark.worker.runner;

import dev.tidemark.determinism.Sandbox;
import dev.tidemark.trial.Progress;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.Collectors;

/** One request, as the runner's other threads see it. They read the trial and never touch it. */
final class Observation {
  private static final int MAX_FRAMES = 40;
  private static final String ORACLE = "dev.tidemark.oracle.";
  private static final String HARNESS_LOADER = ClassLoader.getSystemClassLoader().getName();

  private final Request request;
  private final Progress progress;
  private final Thread caller = Thread.currentThread();

  private long lastSteps = -1;
  private long stalledThread = -1;
  private long lastCpuNanos;
  private long jobNanos;
  private long harnessNanos;

  Observation(Request request, Progress progress) {
    this.request = request;
    this.progress = progress;
  }

  void cancelIfOf(long seed) {
    if (request instanceof Request.Run run && run.seed() == seed) {
      progress.cancel();
    }
  }

  /**
   * Called by one thread. Thread clocks are read only in a stall, so most runners never load them.
   */
  Reply.Pulse pulse() {
    long steps = progress.steps();
    if (steps != lastSteps) {
      lastSteps = steps;
      stalledThread = -1;
      return new Reply.Pulse(steps, 0, 0, false);
    }
    Thread thread = workingThread();
    @SuppressWarnings("deprecation") // Its replacement is not in Java 17.
    long id = thread.getId();
    long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(id);
    if (id != stalledThread) {
      stalledThread = id;
      lastCpuNanos = cpuNanos;
      jobNanos = 0;
      harnessNanos = 0;
    }
    // One sample stands for the whole pulse. A limit is dozens of them.
    StackTraceElement[] stack = thread.getStackTrace();
    if (isHarnessAtWork(stack) || isOnMachine(stack)) {
      harnessNanos += cpuNanos - lastCpuNanos;
    } else {
      jobNanos += cpuNanos - lastCpuNanos;
    }
    lastCpuNanos = cpuNanos;
    return new Reply.Pulse(
        steps,
        jobNanos / 1_000_000,
        harnessNanos / 1_000_000,
        thread.getState() != Thread.State.RUNNABLE && !isOnMachine(stack));
  }

  /** Whether Tidemark has left the trial's world, as it does to start a database. */
  static boolean isOnMachine(StackTraceElement[] stack) {
    return Arrays.stream(stack)
        .anyMatch(
            frame ->
                frame.getClassName().equals(Sandbox.class.getName())
                    && frame.getMethodName().equals("exempt"));
  }

  /**
   * Whoever was called last has the time: the job, with its engine and the simulated systems that
   * it calls, or the oracle. The harness has all the time in which no code of the job's is running.
   */
  static boolean isHarnessAtWork(StackTraceElement[] stack) {
    for (StackTraceElement frame : stack) {
      if (frame.getClassName().startsWith(ORACLE)) {
        return true;
      }
      if (frame.getModuleName() == null && !HARNESS_LOADER.equals(frame.getClassLoaderName())) {
        return false;
      }
    }
    return true;
  }

  Reply.Dying lastWords(String cause) {
    return lastWords(cause, workingThread().getStackTrace());
  }

  Reply.Dying lastWords(String cause, StackTraceElement[] stack) {
    String frames =
        Arrays.stream(stack)
            .limit(MAX_FRAMES)
            .map(frame -> "\n\tat " + frame)
            .collect(Collectors.joining());
    return new Reply.Dying(cause + frames, progress.failureSoFar().orElse(null));
  }

  /** The user's code runs on a new thread each time, also while it is only being loaded. */
  @SuppressWarnings("deprecation")
  private Thread workingThread() {
    Thread trial = progress.thread();
    if (trial != null && trial.isAlive()) {
      return trial;
    }
    if (caller.getState() == Thread.State.RUNNABLE) {
      return caller;
    }
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> !thread.getName().startsWith(RunnerMain.THREAD_PREFIX))
        .max(Comparator.comparingLong(Thread::getId))
        .orElse(caller);
  }
}
