package dev.tidemark.consensus.gate;

/**
 * The last entry of a log that says who the members are.
 *
 * @param applied whether the node knows it to be committed. That stays true on an old disk
 */
public record LastChange(Position entry, boolean applied) {
  public static final LastChange UNKNOWN = new LastChange(Position.NONE, false);

  /** Two entries with one term and index are the same. A restored backup's have no term. */
  boolean commits(LastChange other) {
    return applied && entry.term() > 0 && entry.equals(other.entry);
  }
}
