package dev.tidemark.generator.mutations;

import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.steps.RunningTotal;
import dev.tidemark.generator.steps.Window;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@code rebalance()} before a keyed sink, so that a key's rows overtake each other. */
record Reorder() implements Step {
  static Stream<Mutant> mutants(Job right) {
    String rising = risingField(right);
    if (rising == null
        || right.inSql()
        || right.parallelism() == 1
        || right.sink().key().size() != 1
        || !right.sink().transactional()) {
      return Stream.empty();
    }
    return Stream.of(
        new Mutant(
            "reorder",
            right.followedBy(new Reorder()),
            Boundary.NONE,
            (its, own) -> !its.stepsBack(rising) && own.stepsBack(rising)));
  }

  /** A field that shows the order of a key's rows. */
  private static @Nullable String risingField(Job job) {
    if (job.has(RunningTotal.class)) {
      return "events";
    }
    return job.has(Window.class) ? "closes" : null;
  }

  @Override
  public String terms(Job job) {
    return "reorder";
  }
}
