package dev.tidemark.worker.supervision;

import java.util.List;

/**
 * The heap of one runner. It bears on how fast a trial runs and on whether it fits, and never on
 * its result. Pages are touched only as they are needed, so most runners use far less than this.
 *
 * @param youngMebibytes how far the young generation may grow
 */
public record Heap(int mebibytes, int youngMebibytes) {
  private static final int LEAN_YOUNG_MEBIBYTES = 128;
  private static final int LEAN_START_MEBIBYTES = 512;

  /** Less would gain too little over a lean heap. */
  private static final int LEAST_YOUNG_MEBIBYTES = 384;

  /**
   * The old generation is so many times the young one from the start. The collector makes a full
   * collection each time that it grows, which took a seed without shortcuts 10 s and more.
   */
  private static final int OLD_FOR_YOUNG = 2;

  /** A heap that takes little more memory than its trial has alive. */
  static Heap lean(int mebibytes) {
    return new Heap(mebibytes, Math.min(LEAN_YOUNG_MEBIBYTES, mebibytes / 4));
  }

  /** The fastest heap of this size in which standard trials take no more than the given memory. */
  static Heap fastest(int mebibytes, long residentMebibytes, Lifespan lifespan) {
    long room = Math.min(mebibytes, Limits.heapWithin(residentMebibytes));
    long young = Math.min(lifespan.mostYoungMebibytes(), room / (OLD_FOR_YOUNG + 1));
    return young < LEAST_YOUNG_MEBIBYTES ? lean(mebibytes) : new Heap(mebibytes, (int) young);
  }

  boolean isLean() {
    return youngMebibytes <= LEAN_YOUNG_MEBIBYTES;
  }

  /** One trial is one thread on one core, so a concurrent collector would only take another's. */
  List<String> flags() {
    if (isLean()) {
      // This collector can fill a heap to the last page, and leaves none of it dead.
      return List.of(
          "-XX:+UseSerialGC",
          "-Xms" + Math.min(mebibytes, LEAN_START_MEBIBYTES) + "m",
          "-Xmx" + mebibytes + "m",
          "-XX:NewRatio=3",
          "-XX:MaxNewSize=" + youngMebibytes + "m",
          "-XX:SurvivorRatio=14",
          "-XX:MarkSweepDeadRatio=0");
    }
    int oldMebibytes = OLD_FOR_YOUNG * youngMebibytes;
    // This one grows the young generation only while collecting takes over 1% of the time.
    return List.of(
        "-XX:+UseParallelGC",
        "-XX:ParallelGCThreads=1",
        "-Xms" + (LEAN_YOUNG_MEBIBYTES + oldMebibytes) + "m",
        "-Xmx" + mebibytes + "m",
        "-XX:NewSize=" + LEAN_YOUNG_MEBIBYTES + "m",
        // Or the two survivor spaces grow to take two thirds of it.
        "-XX:MinSurvivorRatio=10",
        "-XX:InitialSurvivorRatio=10",
        "-XX:OldSize=" + oldMebibytes + "m",
        "-XX:MaxNewSize=" + youngMebibytes + "m");
  }
}
