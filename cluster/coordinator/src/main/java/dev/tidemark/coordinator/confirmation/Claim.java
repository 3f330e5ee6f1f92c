package dev.tidemark.coordinator.confirmation;

import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.Optional;

/**
 * The kind of a failure. Once one failure is confirmed, others with its claim need no witness.
 *
 * @param thrown whether an exception ended the job
 * @param what that exception's classes and the place that threw it, or else the kind of the most
 *     telling finding
 */
public record Claim(boolean thrown, String what) {

  /** Empty unless the verdict is a failure. */
  public static Optional<Claim> of(Verdict verdict) {
    if (verdict.outcome() != Outcome.FAIL) {
      return Optional.empty();
    }
    String finding =
        verdict.findings().stream().findFirst().map(first -> first.kind().name()).orElse("");
    return Optional.of(
        exceptionOf(verdict)
            .map(exception -> new Claim(true, exception))
            .orElse(new Claim(false, finding)));
  }

  /** Which finding is the most telling may change with the trace, while an exception does not. */
  boolean isLike(Claim other) {
    return equals(other) || (!thrown && !other.thrown);
  }

  private static Optional<String> exceptionOf(Verdict verdict) {
    if (verdict.ending() != Ending.Kind.CRASH_LOOP
        && verdict.ending() != Ending.Kind.NOT_RESTARTED) {
      return Optional.empty();
    }
    return verdict.faults().stream()
        .filter(step -> step.kind() == Happening.Kind.EXCEPTION)
        .reduce((earlier, later) -> later)
        .map(last -> last.thrown() + " " + firstFrame(last.detail() + "\n" + verdict.reason()))
        .or(
            () ->
                verdict.ending() == Ending.Kind.CRASH_LOOP
                    ? Optional.of(firstFrame(String.valueOf(verdict.reason())))
                    : Optional.empty());
  }

  private static String firstFrame(String text) {
    return text.lines()
        .map(String::strip)
        .filter(line -> line.startsWith("at "))
        .findFirst()
        .orElse("");
  }
}
