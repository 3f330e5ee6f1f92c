package dev.tidemark.oracle.claims;

/**
 * Finds that one input's watermarks run ahead of the contract's, so that production would drop
 * events which are on time. A small trial has too few events for any to fall into that gap.
 *
 * <p>A job may shift all its timestamps alike, or to a local zone, and that is no lead.
 */
final class WatermarkLead {
  /** Zones differ by multiples of this, so a greater lead may be a change to summer time. */
  private static final long ZONE_STEP_MILLIS = 15 * 60_000;

  /** Timestamps that are rounded to seconds stray from their events by less. */
  private static final long ROUNDING_MILLIS = 1_000;

  private static final int MANY = 20;

  private long leastShift = Long.MAX_VALUE;
  private long greatestShift = Long.MIN_VALUE;
  private long greatestMillis;
  private int count;

  /** The only lead that most watermarks can have, and how many more have it than lack it. */
  private double commonest;

  private int majority;

  void stamped(long shift) {
    leastShift = Math.min(leastShift, shift);
    greatestShift = Math.max(greatestShift, shift);
  }

  /** Call it only once a record was stamped. */
  void sent(long watermark, long allowed) {
    long zone = Math.round((double) leastShift / ZONE_STEP_MILLIS) * ZONE_STEP_MILLIS;
    double lead = (double) watermark - allowed - (strays() ? zone : Math.max(zone, greatestShift));
    // With no interval at all, SQL's watermark is a millisecond ahead of any contract's.
    if (lead > 1 && lead < ZONE_STEP_MILLIS) {
      count++;
      greatestMillis = Math.max(greatestMillis, (long) lead);
    }
    commonest = majority == 0 ? lead : commonest;
    majority += lead == commonest ? 1 : -1;
  }

  boolean shows() {
    return count >= MANY;
  }

  /** A generator may rightly be ahead at times. One lead for most watermarks is its own bound. */
  boolean isSteady() {
    return majority >= MANY && commonest > 1 && commonest < ZONE_STEP_MILLIS;
  }

  /** Whether the job's timestamps are some other time than the events'. */
  boolean strays() {
    long spread = greatestShift - leastShift;
    return Math.floorMod(spread + ROUNDING_MILLIS, ZONE_STEP_MILLIS) > 2 * ROUNDING_MILLIS;
  }

  long steadyMillis() {
    return (long) commonest;
  }

  long greatestMillis() {
    return greatestMillis;
  }
}
