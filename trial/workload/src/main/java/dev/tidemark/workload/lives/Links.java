package dev.tidemark.workload.lives;

import java.util.Arrays;

/** All that is kept of an input's lives: five bytes for each event, by its place in the input. */
final class Links {
  private final byte[] steps;

  /** The last earlier event that its life cannot do without. A life's first event has itself. */
  private final int[] needed;

  /** A bit for each step that some event is. */
  private long reached = 1;

  /** Each event starts out as the first and only one of its life. */
  Links(int events) {
    steps = new byte[events];
    needed = new int[events];
    Arrays.setAll(needed, place -> place);
  }

  void set(int place, int step, int neededPlace) {
    steps[place] = (byte) step;
    needed[place] = neededPlace;
    reached |= 1L << step;
  }

  int step(int place) {
    return steps[place];
  }

  int needed(int place) {
    return needed[place];
  }

  int first(int place) {
    int first = place;
    while (needed[first] != first) {
      first = needed[first];
    }
    return first;
  }

  boolean reaches(int step) {
    return (reached >>> step & 1) != 0;
  }
}
