package dev.tidemark.determinism.runtime;

/** A stand-in's work that a thread of the real client would finish while its caller waits. */
public interface Background {
  /** The trial's thread is about to sleep, which may be meant to wait for nothing. */
  void callerSleeps();

  /**
   * It is about to wait until it is woken.
   *
   * @param millis its time-out, or the highest number
   * @param waitsAgain whether it is sure to, if it is woken before what it waits for
   * @return whether any work was done
   */
  boolean callerWaits(long millis, boolean waitsAgain);
}
