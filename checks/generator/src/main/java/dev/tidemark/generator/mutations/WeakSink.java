package dev.tidemark.generator.mutations;

import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Sink;
import dev.tidemark.generator.job.Step;
import java.util.stream.Stream;

/** An at-least-once sink, where the contract says exactly once. Only a crash shows it. */
final class WeakSink {
  private WeakSink() {}

  static Stream<Mutant> mutants(Job right) {
    Sink sink = right.sink();
    if (sink.guarantee() != Sink.Guarantee.EXACTLY_ONCE || !sink.inKafka()) {
      return Stream.empty();
    }
    Sink weak = new Sink(sink.store(), sink.guarantee(), false, sink.key(), sink.avro());
    return Stream.of(
        new Mutant(
            "weak-sink",
            right.with(right.steps(), weak),
            Step.Boundary.NONE,
            (its, own) -> own.repeats() > its.repeats()));
  }
}
