package dev.tidemark.bench.trial;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tidemark.trial.Progress;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Counts a trial's executions and weighs its heap from outside, as every release allows. Each
 * execution has a thread of its own. One that is shorter than a glance can be missed.
 */
final class Onlooker implements AutoCloseable {
  private static final int GLANCE_MILLIS = 20;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Set<Integer> threads = ConcurrentHashMap.newKeySet();
  private final LongAccumulator live = new LongAccumulator(Math::max, 0);

  @SuppressWarnings("FutureReturnValueIgnored")
  Onlooker(Progress trial, Duration betweenWeighings) {
    long millis = betweenWeighings.toMillis() + 1;
    timer.scheduleWithFixedDelay(() -> glanceAt(trial), 0, GLANCE_MILLIS, MILLISECONDS);
    timer.scheduleWithFixedDelay(this::weigh, millis, millis, MILLISECONDS);
  }

  private void glanceAt(Progress trial) {
    Thread thread = trial.thread();
    if (thread != null) {
      threads.add(System.identityHashCode(thread));
    }
  }

  private void weigh() {
    System.gc();
    live.accumulate(
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .mapToLong(pool -> pool.getCollectionUsage().getUsed())
            .sum());
  }

  int executions() {
    return Math.max(1, threads.size());
  }

  long mostLiveBytes() {
    return live.get();
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
