package dev.tidemark.flink.kafka.source;

import java.io.Serializable;

/**
 * How a Kafka source finds a partition that is added while it runs. It always looks when it starts.
 *
 * @param intervalMillis how often it looks after that; 0 for never
 */
public record Discovery(long intervalMillis) implements Serializable {
  static final long NEVER = Long.MAX_VALUE;

  /** When a search that began at one time finds a partition that is added at another. */
  long foundAtMillis(long beganAtMillis, long addedAtMillis) {
    if (addedAtMillis <= beganAtMillis) {
      return beganAtMillis;
    }
    return intervalMillis == 0
        ? NEVER
        : addedAtMillis + Math.floorMod(beganAtMillis - addedAtMillis, intervalMillis);
  }
}
