package dev.tidemark.determinism.hooks;

import dev.tidemark.determinism.runtime.Clocks;
import dev.tidemark.determinism.runtime.Control;
import dev.tidemark.determinism.runtime.World;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Puts odd and even subtasks on two machines, as far as clocks can tell. Only the job's own code
 * sees the second origin of {@code nanoTime}, since a library's static limiter or cache serves the
 * tasks of both machines here.
 */
public final class TaskManagers {
  /** The origin is a machine's boot. */
  private static final long BOOTS_APART_NANOS = 40L * 24 * 3600 * 1_000_000_000;

  /** Ahead and not behind, so that no timer fires before its time by the task's own clock. */
  private static final long SKEW_MILLIS = 50;

  private static final long NANOS_PER_READ = 25;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** The classes of the running methods that are written for several threads, innermost first. */
  private static final Deque<String> sharedCode = new ArrayDeque<>();

  private static final Map<String, Long> latestMillisByClass = new HashMap<>();

  private static Predicate<String> isOwn = name -> false;
  private static boolean several;
  private static boolean onSecond;
  private static boolean inTask;
  private static boolean clockWasRead;

  private TaskManagers() {}

  public static void reset(boolean manyProcesses, Predicate<String> isOwnClass) {
    several = manyProcesses;
    isOwn = isOwnClass;
    sharedCode.clear();
    latestMillisByClass.clear();
    onSecond = false;
    inTask = false;
    clockWasRead = false;
  }

  public static void enter(int task, int subtask) {
    inTask = true;
    onSecond = several && subtask % 2 == 1;
    World trial = Control.trial();
    if (trial != null) {
      trial.enterTask(task, onSecond ? 1 : 0);
      trial.skew(onSecond ? SKEW_MILLIS : 0);
    }
  }

  public static void leave() {
    inTask = false;
  }

  /** The job's own code is about to read the time of day, from the JDK or from Flink. */
  public static void beforeMillis() {
    clockWasRead |= inTask;
    World trial = Control.trial();
    if (trial != null && several && inTask) {
      trial.mayTick();
    }
    keepOrder();
  }

  /**
   * What tasks share in memory is on one machine, whose clock never goes back. So a task that may
   * read the time there first catches up with those that did so before it.
   */
  public static void keepOrder() {
    World trial = Control.trial();
    if (trial != null && inTask && !sharedCode.isEmpty()) {
      String type = sharedCode.getFirst();
      latestMillisByClass.put(
          type, trial.catchUp(latestMillisByClass.getOrDefault(type, LONG_AGO)));
    }
  }

  /** Whether the job's own code has read the time of day in a task of this process. */
  public static boolean clockWasRead() {
    return clockWasRead;
  }

  public static void enterSharedCode(String type) {
    if (Control.trial() != null) {
      sharedCode.push(type);
    }
  }

  public static void leaveSharedCode() {
    if (Control.trial() != null) {
      sharedCode.poll();
    }
  }

  public static void enterLibrarysSharedCode() {
    nestLibraryLock(1);
  }

  public static void leaveLibrarysSharedCode() {
    nestLibraryLock(-1);
  }

  private static void nestLibraryLock(int change) {
    World trial = Control.trial();
    if (trial != null) {
      trial.nestLibraryLock(change);
    }
  }

  /** Takes what Flink has answered to such a read. */
  public static long processingTime(long millis) {
    World trial = Control.trial();
    return trial == null ? millis : trial.afterTick(millis);
  }

  public static void beforeNanos() {
    World trial = Control.trial();
    if (trial != null) {
      trial.work(NANOS_PER_READ);
    }
  }

  /** Stands for {@code System.nanoTime}, called from the named class. */
  public static long nanoTime(String caller) {
    boolean shifted = onSecond && Control.trial() != null && isOwn.test(caller);
    return Clocks.nanoTime() + (shifted ? BOOTS_APART_NANOS : 0);
  }
}
