package dev.tidemark.worker.supervision;

import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import dev.tidemark.worker.runner.Reply;
import java.util.List;
import java.util.Optional;

/**
 * How a request left its runner unfit for another. Running out may strike inside a class
 * initialiser or a cache, and leave the JVM broken.
 *
 * @param failed whether the trial had already broken its contract, which no memory would change
 */
record Wreck(String reason, boolean lackedMemory, boolean failed) {
  /** What HotSpot says when the operating system refuses it memory or a thread. */
  private static final List<String> REFUSALS =
      List.of(
          "insufficient memory for the Java Runtime Environment", "unable to create native thread");

  static Optional<Wreck> in(Reply reply) {
    if (reply instanceof Reply.Dying dying) {
      return Optional.of(new Wreck(dying.reason(), dying.lackedMemory(), dying.failure() != null));
    }
    if (reply instanceof Reply.Inspected inspected) {
      return Optional.ofNullable(inspected.answer().verdict()).flatMap(Wreck::in);
    }
    if (reply instanceof Reply.Surveyed surveyed) {
      return in(surveyed.survey().verdict());
    }
    return reply instanceof Reply.Judged judged ? in(judged.verdict()) : Optional.empty();
  }

  private static Optional<Wreck> in(Verdict verdict) {
    boolean exhausted = verdict.ending() == Ending.Kind.EXHAUSTED;
    return exhausted || verdict.ending() == Ending.Kind.STACK_OVERFLOW
        ? Optional.of(
            new Wreck(
                String.valueOf(verdict.reason()), exhausted, verdict.outcome() == Outcome.FAIL))
        : Optional.empty();
  }

  /** Whether the JVM was denied something that its own limits allowed. */
  boolean wasRefusedBySystem() {
    return REFUSALS.stream().anyMatch(reason::contains);
  }
}
