package dev.tidemark.coordinator.state;

import dev.tidemark.coordinator.store.Key;
import dev.tidemark.coordinator.store.Rows;
import dev.tidemark.protocol.message.WorkerInfo;
import java.util.Collection;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * How many workers there are, and what the two best of them give a trial. The state remembers the
 * most that the cluster has lately had at once, so that a new leader knows who is away.
 *
 * @param heapMebibytes the two largest, in falling order; 0 where there is no such worker
 * @param stallSeconds likewise
 */
public record FleetSize(int workers, List<Integer> heapMebibytes, List<Integer> stallSeconds) {
  /** Machines of one type differ a little, and so do the limits that are derived from them. */
  private static final double ALIKE = 0.9;

  // For a worker that states no limits.
  private static final int UNSTATED_HEAP_MEBIBYTES = 512;
  private static final int UNSTATED_STALL_SECONDS = 10;

  public static FleetSize of(Collection<WorkerInfo> workers) {
    return of(workers, UNSTATED_HEAP_MEBIBYTES, UNSTATED_STALL_SECONDS);
  }

  private static FleetSize of(Collection<WorkerInfo> workers, int unstatedHeap, int unstatedStall) {
    return new FleetSize(
        workers.size(),
        twoLargest(workers, each -> statesLimits(each) ? each.heapMebibytes() : unstatedHeap),
        twoLargest(workers, each -> statesLimits(each) ? each.stallSeconds() : unstatedStall));
  }

  private static boolean statesLimits(WorkerInfo worker) {
    return worker.heapMebibytes() > 0;
  }

  static FleetSize load(Rows rows) {
    FleetSize found = rows.get(Key.fleet(), FleetSize.class);
    return found == null ? of(List.of()) : found;
  }

  private static List<Integer> twoLargest(
      Collection<WorkerInfo> workers, ToIntFunction<WorkerInfo> limit) {
    int first = 0;
    int second = 0;
    for (WorkerInfo worker : workers) {
      int value = limit.applyAsInt(worker);
      second = Math.max(second, Math.min(first, value));
      first = Math.max(first, value);
    }
    return List.of(first, second);
  }

  public FleetSize max(FleetSize other) {
    return new FleetSize(
        Math.max(workers, other.workers),
        max(heapMebibytes, other.heapMebibytes),
        max(stallSeconds, other.stallSeconds));
  }

  private static List<Integer> max(List<Integer> one, List<Integer> other) {
    return List.of(Math.max(one.get(0), other.get(0)), Math.max(one.get(1), other.get(1)));
  }

  /**
   * Whether two of these workers, or one in a fleet of one, give a trial all that any could. One
   * that states no limits does, since no worker that can run its commits says that it has more.
   */
  public boolean bestAreAmong(Collection<WorkerInfo> some) {
    FleetSize theirs = of(some, Integer.MAX_VALUE, Integer.MAX_VALUE);
    return IntStream.of(0, 1)
        .allMatch(
            rank ->
                theirs.heapMebibytes.get(rank) >= ALIKE * heapMebibytes.get(rank)
                    && theirs.stallSeconds.get(rank) >= ALIKE * stallSeconds.get(rank));
  }

  public boolean isAmongBest(WorkerInfo worker) {
    return !statesLimits(worker)
        || (worker.heapMebibytes() >= ALIKE * heapMebibytes.get(1)
            && worker.stallSeconds() >= ALIKE * stallSeconds.get(1));
  }

  /** Whether one gives a trial clearly more heap or time than the other, and less of neither. */
  public static boolean givesMore(WorkerInfo one, WorkerInfo other) {
    return of(List.of(other)).bestAreAmong(List.of(one))
        && !of(List.of(one)).bestAreAmong(List.of(other));
  }

  /** A large fleet always lacks a few. */
  public boolean isNearlyAll(long present) {
    return present >= ALIKE * workers;
  }
}
