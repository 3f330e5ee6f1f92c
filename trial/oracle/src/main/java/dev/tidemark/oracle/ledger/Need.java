package dev.tidemark.oracle.ledger;

/** Whether a record must reach the next stage or output. Later ones give way to earlier ones. */
public enum Need {
  /** It must not: a filter has dropped it. */
  FILTERED,
  /** It must not: its source has read it before. */
  REPEATED,
  OPTIONAL,
  OWED;

  public boolean allowed() {
    return this == OPTIONAL || this == OWED;
  }

  public Need atMost(Need other) {
    return compareTo(other) <= 0 ? this : other;
  }
}
