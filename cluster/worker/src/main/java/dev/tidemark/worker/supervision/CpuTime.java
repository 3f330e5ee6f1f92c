package dev.tidemark.worker.supervision;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a runner has computed, as Linux counts it. Elsewhere, and once it has ended, that is 0.
 *
 * @param jvmMillis of all its threads, the compilers and the collector among them
 * @param childMillis of the processes that it has started, such as its PostgreSQL
 */
record CpuTime(long jvmMillis, long compilerMillis, long collectorMillis, long childMillis) {
  static final CpuTime NONE = new CpuTime(0, 0, 0, 0);

  private static final int TICK_MILLIS = 10;

  /** The fields of a {@code stat} file, counted from the one after the name. */
  private static final int OWN_TICKS = 11;

  private static final int ENDED_CHILDRENS_TICKS = 13;

  /** It reads a file for each of the machine's processes, so it is not for every trial. */
  static CpuTime of(ProcessHandle jvm) {
    Path folder = folderOf(jvm);
    List<String> threads;
    try (Stream<Path> tasks = Files.list(folder.resolve("task"))) {
      threads = tasks.map(CpuTime::stat).toList();
    } catch (IOException | UncheckedIOException gone) {
      return NONE;
    }
    String whole = stat(folder);
    long childMillis =
        jvm.descendants()
            .map(child -> stat(folderOf(child)))
            .mapToLong(stat -> millis(stat, OWN_TICKS) + millis(stat, ENDED_CHILDRENS_TICKS))
            .sum();
    return new CpuTime(
        millis(whole, OWN_TICKS),
        ofThreads(threads, "(C1 Compiler", "(C2 Compiler"),
        ofThreads(threads, "(GC Thread", "(VM Thread"),
        childMillis + millis(whole, ENDED_CHILDRENS_TICKS));
  }

  CpuTime since(CpuTime earlier) {
    return new CpuTime(
        Math.max(0, jvmMillis - earlier.jvmMillis),
        Math.max(0, compilerMillis - earlier.compilerMillis),
        Math.max(0, collectorMillis - earlier.collectorMillis),
        Math.max(0, childMillis - earlier.childMillis));
  }

  private static Path folderOf(ProcessHandle process) {
    return Path.of("/proc", Long.toString(process.pid()));
  }

  private static long ofThreads(List<String> stats, String... names) {
    return stats.stream()
        .filter(stat -> Stream.of(names).anyMatch(stat::contains))
        .mapToLong(stat -> millis(stat, OWN_TICKS))
        .sum();
  }

  private static String stat(Path folder) {
    try {
      return Files.readString(folder.resolve("stat"));
    } catch (IOException gone) {
      return "";
    }
  }

  /** The time in user mode is in that field, and the time in the kernel in the next. */
  private static long millis(String stat, int field) {
    if (stat.isEmpty()) {
      return 0;
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return TICK_MILLIS * (Long.parseLong(fields[field]) + Long.parseLong(fields[field + 1]));
  }

  @Override
  public String toString() {
    return "cpu=%s compilers=%s collector=%s children=%s"
        .formatted(jvmMillis, compilerMillis, collectorMillis, childMillis);
  }
}
