package dev.tidemark.worker.supervision;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What keeps one runner from harming the others of its machine.
 *
 * @param scratchMebibytes the most that its folder may hold
 */
public record Confinement(long scratchMebibytes, @Nullable Isolation isolation) {
  /** For a command that runs its user's own job. */
  public static final Confinement NONE = new Confinement(Long.MAX_VALUE >> 20, null);

  /** A disk that others have filled is the machine's fault, and must not look like a greedy job. */
  private static final long LEAST_MEBIBYTES = 4_096;

  /** Each runner's part of half the free space. */
  public static long shareOfDisk(Path folder, int runners) {
    long free = (folder.toFile().getUsableSpace() >> 20) / 2 / runners;
    long whole = (folder.toFile().getTotalSpace() >> 20) / 2 / runners;
    return Math.max(free, Math.min(LEAST_MEBIBYTES, whole));
  }

  List<Object> identity() {
    return isolation == null ? List.of() : isolation.identity();
  }
}
