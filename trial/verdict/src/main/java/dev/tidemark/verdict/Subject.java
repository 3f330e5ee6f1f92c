package dev.tidemark.verdict;

/** What a gap or a target is about. A decision goes by its kind, and never by its words. */
public record Subject(Kind kind, String name) {
  public static final Subject ROWS_ACROSS_THE_UPGRADE =
      new Subject(Kind.OTHER, "rows across the upgrade");

  /** Each has the words that stand before a name. */
  public enum Kind {
    OUTPUT("output "),
    /** An output that got no row. */
    EMPTY_OUTPUT("output "),
    /** A time to live or a timer of the job's, by its state or operator. */
    EXPIRY("hazard harmless-expiry "),
    /** A pinned fault, by its place in the spec. */
    PINNED("faults.pinned."),
    FIELD("field "),
    /**
     * A bug that the hosted Flink has and the deployed one lacks, by its key in Flink's tracker.
     */
    HOSTS_BUG("the fix of "),
    /** A bug that the hosted Flink has, and the deployed one may have too. */
    FLINKS_BUG("every case of "),
    /** A {@link Check}, or anything that only people tell apart. */
    OTHER("");

    final String prefix;

    Kind(String prefix) {
      this.prefix = prefix;
    }
  }

  public static Subject field(String field, String output) {
    return new Subject(Kind.FIELD, field + " of " + output);
  }

  @Override
  public String toString() {
    return kind.prefix + name;
  }
}
