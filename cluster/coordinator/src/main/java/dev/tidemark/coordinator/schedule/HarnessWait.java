package dev.tidemark.coordinator.schedule;

import dev.tidemark.protocol.message.ClusterVersion;
import java.util.Optional;

/**
 * How long a run waits for a worker of its commit's harness version, while there are only others.
 */
final class HarnessWait {
  /** An older harness's workers do not come back after an upgrade. */
  private static final long OLDER_MILLIS = 30_000;

  /** The workers are upgraded after the coordinators. */
  private static final long NEWER_MILLIS = 300_000;

  private final String harness;
  private final Fleet fleet;
  private long seenAtMillis;

  HarnessWait(String harness, Fleet fleet, long nowMillis) {
    this.harness = harness;
    this.fleet = fleet;
    seenAtMillis = nowMillis;
  }

  /** Why the run ends, once the wait is over. */
  Optional<String> deadEnd(long nowMillis) {
    if (fleet.all().isEmpty() || fleet.hasHarness(harness)) {
      seenAtMillis = nowMillis;
      return Optional.empty();
    }
    String theirs = fleet.all().iterator().next().info.harness();
    boolean newer = !ClusterVersion.of(theirs).isAtLeast(ClusterVersion.of(harness));
    if (nowMillis - seenAtMillis <= (newer ? NEWER_MILLIS : OLDER_MILLIS)) {
      return Optional.empty();
    }
    return Optional.of(
        "This commit runs on harness version %s, and the workers have %s. Its saved verdicts stay. %s"
            .formatted(
                harness,
                theirs,
                newer
                    ? "Upgrade the workers, and submit it again."
                    : "Submit it with the workers' release of Tidemark, under a new label (--commit)."));
  }
}
