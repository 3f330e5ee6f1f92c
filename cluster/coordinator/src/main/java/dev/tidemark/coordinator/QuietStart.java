package dev.tidemark.coordinator;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps a starting node's API closed. Until it can serve or name the leader, it would spend its
 * cold start on the handshakes and retries of every waiting client, only to turn them away. A
 * closed port does that for nothing.
 *
 * <p>An operator must be able to ask what a stuck node waits for, so the wait is short. But a node
 * that is short of CPU is not stuck, and can afford those clients least, so busy time does not
 * count.
 */
final class QuietStart {
  private static final long TICK_MILLIS = 50;
  private static final long SAMPLE_MILLIS = 500;
  private static final long IDLE_MILLIS = 3_000;
  private static final long LONGEST_MILLIS = 15_000;
  private static final double BUSY_CORES = 0.2;

  private final LongSupplier cpuMillis;
  private long sampledCpuMillis;
  private long sampledAtMillis;
  private long idleMillis;

  QuietStart(LongSupplier cpuMillis) {
    this.cpuMillis = cpuMillis;
    sampledCpuMillis = cpuMillis.getAsLong();
  }

  static void await(BooleanSupplier useful) {
    QuietStart quiet =
        new QuietStart(
            () ->
                ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis());
    long startNanos = System.nanoTime();
    while (!useful.getAsBoolean()
        && quiet.goesOn(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
    }
  }

  boolean goesOn(long elapsedMillis) {
    long sinceMillis = elapsedMillis - sampledAtMillis;
    if (sinceMillis >= SAMPLE_MILLIS) {
      long usedMillis = cpuMillis.getAsLong() - sampledCpuMillis;
      idleMillis += usedMillis < BUSY_CORES * sinceMillis ? sinceMillis : 0;
      sampledCpuMillis += usedMillis;
      sampledAtMillis = elapsedMillis;
    }
    return idleMillis < IDLE_MILLIS && elapsedMillis < LONGEST_MILLIS;
  }
}
