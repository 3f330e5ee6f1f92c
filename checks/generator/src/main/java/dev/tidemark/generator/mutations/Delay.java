package dev.tidemark.generator.mutations;

import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Step;
import java.util.stream.Stream;

/** Each row waits three days of event time, so that it is right but of no use. */
record Delay() implements Step {
  static Stream<Mutant> mutants(Job right) {
    return right.inSql() || !right.source().timed()
        ? Stream.empty()
        : Stream.of(
            new Mutant(
                "delay",
                right.followedBy(new Delay()),
                Boundary.NONE,
                (its, own) -> !own.rows().isEmpty()));
  }

  @Override
  public String terms(Job job) {
    return "delay by=259200000";
  }
}
