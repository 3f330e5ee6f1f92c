package dev.tidemark.verdict;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives types to the verdicts of release 0.4.0, which has only words for them. Those words can no
 * longer change, and this is the only place that reads any.
 */
public final class UntypedResults {
  private static final Pattern UNRESOLVED =
      Pattern.compile("(?s)transaction .* was never resolved");
  private static final Pattern CRASH_LOOP = Pattern.compile(".*\\[\\d+] throws on every restart: ");
  private static final Pattern FAULT = Pattern.compile("([a-z-]+) at ([a-z-]+)(,|$)");

  private UntypedResults() {}

  static Ending.Kind ending(Outcome outcome, boolean hasDigests, @Nullable String reason) {
    if (reason == null) {
      return Ending.Kind.FINISHED;
    }
    if (UNRESOLVED.matcher(reason).matches()) {
      return Ending.Kind.UNRESOLVED;
    }
    if (CRASH_LOOP.matcher(reason).lookingAt()) {
      return Ending.Kind.CRASH_LOOP;
    }
    if (reason.contains("OutOfMemoryError") || reason.contains("StackOverflowError")) {
      return Ending.Kind.EXHAUSTED;
    }
    if (reason.startsWith("the trial ran out of its budget")) {
      return Ending.Kind.OUT_OF_BUDGET;
    }
    // A trial that was cut short kept digests only if it had failed by then.
    boolean judged =
        hasDigests
            && (outcome == Outcome.INCONCLUSIVE || reason.startsWith("Lineage cannot be followed"));
    return judged ? Ending.Kind.UNDECIDED : Ending.Kind.STOPPED;
  }

  static Happening.@Nullable Strike strike(String detail) {
    Matcher words = FAULT.matcher(detail);
    return words.lookingAt() ? new Happening.Strike(words.group(1), words.group(2)) : null;
  }
}
