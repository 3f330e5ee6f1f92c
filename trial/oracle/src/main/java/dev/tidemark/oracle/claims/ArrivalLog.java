package dev.tidemark.oracle.claims;

import dev.tidemark.oracle.model.Pages;
import dev.tidemark.oracle.model.Spares;
import dev.tidemark.oracle.model.Spill;
import dev.tidemark.taps.TaskView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/**
 * The lineages that reached a stage since the last complete checkpoint, each with the watermark
 * that it met. All tasks share one log, so the model gets events in about the order of the source
 * log, in which the workload makes them several times faster than at random. A long log keeps only
 * its tail in memory.
 */
final class ArrivalLog {
  /** Gets arrivals that came in a row at one task, with no watermark or snapshot between them. */
  interface RunVisitor {
    void arrived(TaskView task, long[] lineages, int from, int to, long watermark);
  }

  private interface TaskRunVisitor {
    void arrived(TaskMonitor task, long[] lineages, int from, int to, long watermark);
  }

  /** Gets one arrival. */
  interface Visitor {
    void arrived(TaskView task, long lineage, long watermark);
  }

  /** Each run is a header of these longs, and then its lineages. */
  private static final int LENGTH = 0;

  private static final int TASK_AND_CUTS = 1;
  private static final int WATERMARK = 2;
  private static final int HEADER = 3;
  private static final int NO_RUN = -1;

  private final List<TaskMonitor> tasks;
  private final Spill spill;
  private final Pages earlier;
  private final int pageLongs;
  private final Spares spares;

  /** How much of each earlier page is in use. */
  private final IntArrayList sizes = new IntArrayList();

  private long[] log = new long[64];
  private int size;
  private int lastRun = NO_RUN;

  /** The tasks are those of the running attempt, each at its {@link TaskMonitor#number}. */
  ArrivalLog(List<TaskMonitor> tasks, Spill spill) {
    this.tasks = tasks;
    this.spill = spill;
    earlier = spill.newPages();
    spares = spill.spares;
    pageLongs = spill.largePageLongs();
  }

  void add(TaskMonitor task, long lineage, long watermark) {
    int at = extend(task, watermark, 1);
    log[at] = lineage;
  }

  void add(TaskMonitor task, long[] lineages, int from, int to, long watermark) {
    int at = extend(task, watermark, to - from);
    System.arraycopy(lineages, from, log, at, to - from);
  }

  /** The page that is being filled. */
  long[] tail() {
    return log;
  }

  /** Makes room for some arrivals at the end of the {@link #tail}, and returns where it starts. */
  int extend(TaskMonitor task, long watermark, int arrivals) {
    if (size + HEADER + arrivals > log.length) {
      makeRoom(arrivals);
    }
    long taskAndCuts = (long) task.number << 32 | task.cutsMade;
    if (lastRun == NO_RUN
        || log[lastRun + TASK_AND_CUTS] != taskAndCuts
        || log[lastRun + WATERMARK] != watermark) {
      lastRun = size;
      log[size + LENGTH] = 0;
      log[size + TASK_AND_CUTS] = taskAndCuts;
      log[size + WATERMARK] = watermark;
      size += HEADER;
    }
    log[lastRun + LENGTH] += arrivals;
    size += arrivals;
    return size - arrivals;
  }

  private void makeRoom(int arrivals) {
    if (size + HEADER + arrivals > pageLongs) {
      keep(log, size);
      log = spares.take(pageLongs);
      size = 0;
      lastRun = NO_RUN;
    }
    log = LongArrays.grow(log, size + HEADER + arrivals, size);
  }

  private void keep(long[] page, int used) {
    if (used > 0) {
      earlier.put(sizes.size(), page);
      sizes.add(used);
    } else {
      spares.give(page);
    }
  }

  /** Hands over, and forgets, the arrivals that lie before a cut which has survived. */
  void takeSurvivors(RunVisitor visitor) {
    int[] used = sizes.toIntArray();
    sizes.clear();
    for (int number = 0; number < used.length; number++) {
      long[] page = earlier.take(number);
      keep(page, takeSurvivors(page, used[number], visitor));
    }
    size = takeSurvivors(log, size, visitor);
    lastRun = NO_RUN;
  }

  /** Moves the runs that remain to the front, and returns their length. */
  private int takeSurvivors(long[] runs, int length, RunVisitor visitor) {
    int kept = 0;
    for (int run = 0, end; run < length; run = end) {
      end = run + HEADER + (int) runs[run + LENGTH];
      TaskMonitor task = tasks.get((int) (runs[run + TASK_AND_CUTS] >>> 32));
      if ((int) runs[run + TASK_AND_CUTS] < task.cutsSurvived) {
        visitor.arrived(task.view, runs, run + HEADER, end, runs[run + WATERMARK]);
      } else if (!task.replaced) {
        System.arraycopy(runs, run, runs, kept, end - run);
        kept += end - run;
      }
    }
    return kept;
  }

  /** A copy of the arrivals that a restart has undone. Call it before their tasks are replaced. */
  ArrivalLog undone() {
    ArrivalLog copy = new ArrivalLog(List.copyOf(tasks), spill);
    forEachRun(
        (task, runs, from, to, watermark) -> {
          if (!task.replaced && task.view.rolledBack()) {
            copy.add(task, runs, from, to, watermark);
          }
        });
    return copy;
  }

  void forEach(RunVisitor visitor) {
    forEachRun(
        (task, runs, from, to, watermark) -> visitor.arrived(task.view, runs, from, to, watermark));
  }

  private void forEachRun(TaskRunVisitor visitor) {
    for (int number = 0; number < sizes.size(); number++) {
      long[] page = earlier.take(number);
      forEachRun(page, sizes.getInt(number), visitor);
      earlier.put(number, page);
    }
    forEachRun(log, size, visitor);
  }

  private void forEachRun(long[] runs, int length, TaskRunVisitor visitor) {
    for (int run = 0, end; run < length; run = end) {
      end = run + HEADER + (int) runs[run + LENGTH];
      TaskMonitor task = tasks.get((int) (runs[run + TASK_AND_CUTS] >>> 32));
      visitor.arrived(task, runs, run + HEADER, end, runs[run + WATERMARK]);
    }
  }

  void takeEachSurvivor(Visitor visitor) {
    takeSurvivors(
        (task, lineages, from, to, watermark) -> {
          for (int next = from; next < to; next++) {
            visitor.arrived(task, lineages[next], watermark);
          }
        });
  }

  boolean isEmpty() {
    return size == 0 && sizes.isEmpty();
  }

  void clear() {
    for (int number = 0; number < sizes.size(); number++) {
      earlier.clear(number);
    }
    sizes.clear();
    size = 0;
    lastRun = NO_RUN;
  }
}
