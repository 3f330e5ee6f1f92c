package dev.tidemark.coordinator.schedule;

/**
 * Tells a worker that has stopped from one whose calls wait in line with everyone else's.
 *
 * <p>A worker sends a heartbeat a second after the answer to its last. So when the leader or the
 * network falls three seconds behind, every worker misses four seconds. Handing all their trials
 * out again would only add to the load. So silence is also measured in <i>rounds</i>, in each of
 * which the fleet gets one heartbeat a worker through.
 */
final class Pulse {
  /** Half of the four seconds' worth, so that the loss of half the fleet is noticed as soon. */
  private static final double SILENT_ROUNDS = 2;

  /** A fleet that has stopped as a whole has no rounds. */
  private static final long LONGEST_SILENCE_MILLIS = 15_000;

  /**
   * So many punctual workers are counted with the real ones. A few workers cannot load a leader, so
   * a fleet of up to this size goes by the clock alone.
   */
  private static final int PUNCTUAL_WORKERS = 20;

  private static final double HEARTBEAT_MILLIS = 1_000;

  private double rounds;
  private long atMillis;

  Pulse(long nowMillis) {
    atMillis = nowMillis;
  }

  void beat(int workers) {
    rounds += 1.0 / (workers + PUNCTUAL_WORKERS);
  }

  /** How many have passed under this leader. */
  double rounds(int workers, long nowMillis) {
    double beats = PUNCTUAL_WORKERS * (nowMillis - atMillis) / HEARTBEAT_MILLIS;
    atMillis = nowMillis;
    rounds += beats / (workers + PUNCTUAL_WORKERS);
    return rounds;
  }

  static boolean isSilence(long millis, double rounds) {
    return millis > Fleet.SILENCE_MILLIS
        && (rounds >= SILENT_ROUNDS || millis > LONGEST_SILENCE_MILLIS);
  }
}
