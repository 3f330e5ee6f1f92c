package dev.tidemark.workload.lives;

/**
 * Makes the events of one input depend on the earlier ones of their key, as the steps of {@link
 * Lives} or as {@link Copies} of a sample. No event's time changes.
 */
public interface Histories {
  /** Gives drawn events their keys, and the values that their histories decide. */
  void place(Columns run);

  /** The id of the earlier event that this one makes no sense without, or else its own. */
  long neededBy(long id);

  /** A key that had an event a while before some time, or else an early one. */
  long keyBefore(long time, long bits);
}
