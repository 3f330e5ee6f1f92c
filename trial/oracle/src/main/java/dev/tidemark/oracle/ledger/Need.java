package dev.tidemark.oracle.ledger;

/** Whether a record must reach the next stage or output. Later ones give way to earlier ones. */
public enum Need {
  /** It must not: a filter has dropped it. */
  FILTERED,
  /** It must not: its source has read it before. */
  REPEATED,
  OPTIONAL,
  /** The job chooses whether it comes, but not when. */
  CHOSEN,
  OWED;

  public boolean allowed() {
    return compareTo(OPTIONAL) >= 0;
  }

  public boolean hasADeadline() {
    return compareTo(CHOSEN) >= 0;
  }

  public Need atMost(Need other) {
    return compareTo(other) <= 0 ? this : other;
  }
}
