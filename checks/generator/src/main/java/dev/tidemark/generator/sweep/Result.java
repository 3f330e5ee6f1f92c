package dev.tidemark.generator.sweep;

/**
 * Whether the verdict on a case was right.
 *
 * @param command runs the same trials
 */
public record Result(Case subject, Kind kind, String why, String command) {
  /** Only the first four are right. */
  public enum Kind {
    PASSED,
    CAUGHT,
    /** A mutant did not fail, and had committed what the right job did. */
    UNCHANGED,
    /** A mutant that the contract cannot decide was kept from passing. */
    BARRED,
    FALSE_FAIL,
    FALSE_PASS,
    INCONCLUSIVE,
    REFUSED
  }

  public boolean isRight() {
    return kind.compareTo(Kind.FALSE_FAIL) < 0;
  }

  @Override
  public String toString() {
    return "%s %s (%s)%n  %s%n  %s"
        .formatted(
            kind, subject.name(), subject.job().summary(), why.replaceAll("\\s+", " "), command);
  }
}
