package dev.tidemark.sim;

import dev.tidemark.sim.search.Downtime;

/**
 * How long the job is down, from a failure until its tasks are deployed again. That is at most the
 * spec's longest outage, unless the job's own restart delay is longer.
 */
final class Outages {
  private final long longestMillis;
  private long plannedMillis;
  private long noticedAfterMillis;
  private long totalMillis;

  Outages(long longestMillis) {
    this.longestMillis = longestMillis;
  }

  /** Lets the fault with this salt make the outage that it is about to begin a long one. */
  void perhapsLengthen(long salt, boolean beforeCommit) {
    long millis = Downtime.millis(salt, beforeCommit, longestMillis);
    if (millis > 0) {
      plannedMillis = millis;
    }
  }

  /** Begins an outage, and returns how long its cause goes unnoticed. */
  long begin(long usualMillis) {
    noticedAfterMillis = Math.min(usualMillis, longestMillis / 2);
    return noticedAfterMillis;
  }

  /** The rest of the outage, once it is noticed. */
  long remainingMillis(long usualMillis, long restartDelayMillis) {
    long wantedMillis = Math.max(usualMillis, plannedMillis - noticedAfterMillis);
    long remainingMillis =
        Math.max(restartDelayMillis, Math.min(wantedMillis, longestMillis - noticedAfterMillis));
    plannedMillis = 0;
    totalMillis += remainingMillis;
    return remainingMillis;
  }

  /** Of all so far, for the trial's budget of time. */
  long totalMillis() {
    return totalMillis;
  }
}
