package dev.tidemark.flink.state;

import java.util.Arrays;

/**
 * Decides for which of an operator's timers the stack is walked, to find the line that sets them. A
 * walk costs as much as a whole record. Timers count by the highest bit of their length, so that
 * the rare long ones are seen among many short ones.
 */
final class StackWalks {
  private static final int FIRST_ONES = 256;
  private static final int THEN_ONE_IN = 251;

  /**
   * While some line is untested, so many more of a length are followed at a time. The earliest are
   * the first to fire, and each that fires or is deleted makes room for another.
   */
  static final int MOST_FOLLOWED = 2_048;

  private final long[] counts = new long[Long.SIZE];
  private final int[] followed = new int[Long.SIZE];

  boolean isWorthOne(long lengthMillis, boolean anyLineIsUntested) {
    int kind = Long.numberOfLeadingZeros(lengthMillis);
    long count = ++counts[kind];
    if (anyLineIsUntested && followed[kind] < MOST_FOLLOWED) {
      followed[kind]++;
      return true;
    }
    return count <= FIRST_ONES || count % THEN_ONE_IN == 0;
  }

  /** A timer that might have tested its line has fired, or has been deleted. */
  void oneIsGone(long lengthMillis) {
    int kind = Long.numberOfLeadingZeros(lengthMillis);
    followed[kind] = Math.max(0, followed[kind] - 1);
  }

  /** A line has become untested, and its next timers must be found. */
  void makeRoom() {
    Arrays.fill(followed, 0);
  }
}
