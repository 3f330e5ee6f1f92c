package dev.tidemark.flink.jdbc.tables;

import dev.tidemark.sim.spi.TaskHost;

/** A database's clock. The trial's stands still within an action, but each request takes time. */
public final class ServerClock {
  private long micros = Long.MIN_VALUE;

  /** Since the epoch, for a request that arrives now. */
  public long nextMicros(TaskHost sender) {
    micros = Math.max(micros + 1, 1_000 * sender.epochNowMillis());
    return micros;
  }
}
