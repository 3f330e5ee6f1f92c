package dev.tidemark.flink.bind;

/**
 * What a trial knows of a reader's enumerator, and the reader itself could not. A task that has
 * been told "yes" is woken when the answer may have changed.
 */
public interface Enumerator {
  /** Whether something that it has sent has not reached the reader yet. */
  boolean hasEventsOnTheWay();

  /** Whether it will look for splits again, and may find some. Asking this wakes nobody. */
  boolean looksAgain();

  /** Whether either is so. */
  boolean mayAssignMore();

  /**
   * Whether all the source's readers had ended in the checkpoint that was restored. Flink would not
   * start such a source again.
   */
  boolean hadFinished();
}
