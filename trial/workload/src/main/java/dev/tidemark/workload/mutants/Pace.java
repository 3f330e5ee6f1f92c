package dev.tidemark.workload.mutants;

import dev.tidemark.spec.Spec;

/**
 * How soon a model's timers fire. That depends on the job's watermarks, which no search knows. So a
 * mutant counts only if it differs at both ends of what a right job may have.
 */
enum Pace {
  /** Each watermark is as high as it can be while nothing is late. */
  PROMPT,
  /** Each waits for the next batch of a slow partition. */
  LAGGING;

  /** A partition has at least so many batches, unless it has fewer records. */
  private static final int BATCHES = 32;

  /** The watermark that each record meets, given their times in the order of arrival. */
  long[] watermarks(long[] times, Spec spec) {
    long disorderMillis =
        spec.contract().inputs().values().stream()
            .mapToLong(input -> input.watermarks().disorderMillis())
            .reduce(0, Math::max);
    long partitions =
        spec.workload().inputs().values().stream().mapToLong(feed -> feed.partitions()).sum();
    long batches = Math.max(1, Math.min(BATCHES, spec.workload().events() / partitions));
    long lagMillis = this == PROMPT ? 0 : spec.workload().spanMillis() / batches;
    long[] met = new long[times.length];
    long earliestToCome = Long.MAX_VALUE;
    for (int place = times.length - 1; place >= 0; place--) {
      earliestToCome = Math.min(earliestToCome, times[place]);
      met[place] = earliestToCome - 1;
    }
    long latest = Long.MIN_VALUE;
    for (int place = 0; place < times.length; place++) {
      met[place] =
          place == 0 ? latest : Math.min(met[place], latest - disorderMillis - 1) - lagMillis;
      latest = Math.max(latest, times[place]);
    }
    return met;
  }
}
