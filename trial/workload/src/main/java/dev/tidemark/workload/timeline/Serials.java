package dev.tidemark.workload.timeline;

import dev.tidemark.spec.Edge;

/**
 * Gives each record of an input its own number below their count.
 *
 * @param bits how many the numbers have, or 0 if they rise
 */
record Serials(int bits, int salt, int count) {
  private static final int ODD = 0x9E3779B9;

  static Serials of(Timeline timeline, int records) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, records - 1));
    return new Serials(
        timeline.has(Edge.UNORDERED_IDS) ? bits : 0, timeline.dice(12).nextInt(), records);
  }

  /** Each step can be undone, so no two places get one number. */
  int at(int place) {
    if (bits == 0 || place >= count) {
      return place;
    }
    int mask = -1 >>> -bits;
    int number = place;
    do {
      number = ((number + salt) * ODD) & mask;
      number ^= number >>> ((bits + 1) / 2);
    } while (number >= count);
    return number;
  }
}
