package dev.tidemark.oracle.ledger;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * The last value of each key that was used lately. A key takes another's slot, so the memory is
 * fixed. That serves a rule about records that overtake each other, as those lie close together.
 */
final class LatestValues {
  static final long NONE = 0;
  private static final int SLOTS = 1 << 15;

  private final long[] keysAndValues = new long[2 * SLOTS];

  /** Returns the value before, or {@link #NONE}. */
  long put(long key, long value) {
    int at = 2 * ((int) HashCommon.mix(key) & (SLOTS - 1));
    long before = keysAndValues[at] == key ? keysAndValues[at + 1] : NONE;
    keysAndValues[at] = key;
    keysAndValues[at + 1] = value;
    return before;
  }

  static long keyOf(long one, long other) {
    return HashCommon.murmurHash3(one + 1) + other;
  }
}
