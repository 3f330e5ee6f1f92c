package dev.tidemark.determinism.pools;

import dev.tidemark.determinism.hooks.HolderUses;
import dev.tidemark.determinism.runtime.Pools;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one task has handed to executors, and they have not begun. Each runs its oldest first, in a
 * later step of that task, or earlier if the task waits. So it can be pending at a barrier, and a
 * crash loses it.
 */
public final class PendingWork {
  /** The task, as its engine runs it. */
  public interface Task {
    /** Calls {@link #runAll} within so long from now, as this task, if it is still alive. */
    void stepWithin(long mostMillis);

    /** Runs the work now, as something that the record in the task's hands has not caused. */
    void runAside(Runnable work);

    /** A number below the bound, from the seed. */
    int draw(int bound);
  }

  /**
   * @param queue the pool, if the work lies in its queue. The job then sees it there, and can take
   *     it out, as {@code shutdownNow} does
   */
  private record Entry(Pools.Work work, @Nullable ThreadPoolExecutor queue) {}

  private final Task task;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final List<Pools.Work> running = new ArrayList<>();
  private boolean awaitsStep;
  private boolean hasSlept;
  private boolean closes;

  /** Some work of the executor that goes on while the task waits. */
  private Pools.@Nullable Work favoured;

  public PendingWork(Task task) {
    this.task = task;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Whether another executor has work, which could run before, after or beside this one's. */
  boolean isPendingBeside(@Nullable Executor pool) {
    return entries.stream().anyMatch(entry -> !isOf(entry.work.pool, pool));
  }

  boolean isRunning() {
    return !running.isEmpty();
  }

  /** Has uses of fields reported for as long as the task and an executor may run side by side. */
  void announce() {
    HolderUses.listen(!closes && (isRunning() || !isEmpty()));
  }

  static boolean hasOneThread(@Nullable Executor pool) {
    return pool instanceof ThreadPoolExecutor threads
        && (threads instanceof ScheduledThreadPoolExecutor
                ? threads.getCorePoolSize()
                : threads.getMaximumPoolSize())
            <= 1;
  }

  void add(Pools.Work work) {
    entries.add(new Entry(work, enqueue(work)));
    announce();
    hasSlept = false;
    favoured = null;
    if (!awaitsStep) {
      awaitsStep = true;
      task.stepWithin(Long.MAX_VALUE);
    }
  }

  /** A full queue rejects nothing, since the delay is the trial's and not the job's. */
  private @Nullable ThreadPoolExecutor enqueue(Pools.Work work) {
    if (!(work.pool instanceof ThreadPoolExecutor pool)) {
      return null;
    }
    while (!pool.getQueue().offer((Runnable) work.task)) {
      if (!runOldest(entry -> isOf(entry.queue, pool))) {
        return null;
      }
    }
    return pool;
  }

  /** The timer may be the work's time-out, which a stall that the trial makes up must not reach. */
  void timerIsSet(long delayMillis) {
    if (!isEmpty()) {
      task.stepWithin(Math.max(1, delayMillis / 2));
    }
  }

  /** The later step. What this work hands on waits for the next. */
  public void runAll() {
    awaitsStep = false;
    for (int left = entries.size(); left > 0; left--) {
      runOldest(any -> true);
    }
    if (!entries.isEmpty() && !awaitsStep) {
      awaitsStep = true;
      task.stepWithin(Long.MAX_VALUE);
    }
  }

  /**
   * Runs as little as may end the wait, and returns whether there was any. One executor goes on
   * while the others stall, or waiting for one would pass for waiting for all. What the task waits
   * for is not known here, so the seed chooses that executor.
   */
  boolean callerWaits() {
    if (runFavoured()) {
      return true;
    }
    List<Pools.Work> oldestOfEach = new ArrayList<>();
    for (Entry entry : entries) {
      if (!isBusy(entry.work.pool)
          && oldestOfEach.stream().noneMatch(work -> isOf(work.pool, entry.work.pool))) {
        oldestOfEach.add(entry.work);
      }
    }
    if (oldestOfEach.isEmpty()) {
      return false;
    }
    favoured = oldestOfEach.get(oldestOfEach.size() == 1 ? 0 : task.draw(oldestOfEach.size()));
    return runFavoured();
  }

  private boolean runFavoured() {
    Pools.Work sample = favoured;
    return sample != null && runOldest(entry -> isOf(entry.work.pool, sample.pool));
  }

  /** One sleep runs nothing, or sleeping would pass for flushing. A loop of them does. */
  void callerSleeps() {
    if (hasSlept) {
      for (int left = entries.size(); left > 0; left--) {
        runOldest(any -> true);
      }
    }
    hasSlept = true;
  }

  /**
   * A pool knows only of the work in its queue, so the rest runs before it says that it is idle.
   */
  void poolIsAsked(Executor pool) {
    for (int left = entries.size(); left > 0; left--) {
      runOldest(
          entry -> entry.queue == null && (entry.work.pool == null || isOf(entry.work.pool, pool)));
    }
  }

  /** The task is being cancelled, so a race with its work can no longer spoil a checkpoint. */
  public void taskCloses() {
    closes = true;
  }

  /** The task has died. A pool in a static field may outlive it. */
  public void drop() {
    while (!entries.isEmpty()) {
      takeFromQueue(entries.remove());
    }
  }

  private boolean runOldest(Predicate<Entry> wanted) {
    for (var all = entries.iterator(); all.hasNext(); ) {
      Entry entry = all.next();
      if (wanted.test(entry) && !isBusy(entry.work.pool)) {
        all.remove();
        run(entry);
        return true;
      }
    }
    return false;
  }

  private boolean isBusy(@Nullable Executor pool) {
    return hasOneThread(pool) && running.stream().anyMatch(work -> isOf(work.pool, pool));
  }

  @SuppressWarnings("ReferenceEquality") // The job's equals must not run here.
  private static boolean isOf(@Nullable Executor one, @Nullable Executor other) {
    return one == other;
  }

  private void run(Entry entry) {
    if (takeFromQueue(entry)) {
      running.add(entry.work);
      announce();
      try {
        task.runAside(() -> Pools.run(entry.work));
      } finally {
        running.remove(running.size() - 1);
      }
      letTerminate(entry);
    }
    announce();
  }

  private static boolean takeFromQueue(Entry entry) {
    return entry.queue == null || entry.queue.getQueue().remove(entry.work.task);
  }

  /** A pool that is shut down terminates when it finds its queue empty, which this has it check. */
  private static void letTerminate(Entry entry) {
    if (entry.queue != null && entry.queue.isShutdown()) {
      entry.queue.remove((Runnable) entry.work.task);
    }
  }
}
