package dev.tidemark.generator.mutations;

import dev.tidemark.generator.job.Column;
import dev.tidemark.generator.job.Job;
import dev.tidemark.generator.job.Sink;
import dev.tidemark.generator.job.Source;
import dev.tidemark.generator.job.Step;
import dev.tidemark.generator.steps.Window;
import java.util.List;
import java.util.stream.Stream;

/** Mistakes in when a window fires, which leave each total as it is. */
final class Timing {
  private static final long NEEDLESS_WAIT_MILLIS = 30_000;

  private Timing() {}

  /** Its trigger fires for any timer, and so once more as the window is cleaned up. */
  private record FiresTwice(Window window) implements Step {
    @Override
    public String terms(Job job) {
      return window.terms(job) + " any-timer";
    }

    @Override
    public List<Column> columnsAfter(List<Column> given) {
      return window.columnsAfter(given);
    }
  }

  /** Ends the chain, and changes nothing else. */
  private record ByKey() implements Step {
    @Override
    public String terms(Job job) {
      return "by-key";
    }
  }

  static Stream<Mutant> mutants(Job right) {
    Window window = right.first(Window.class).orElse(null);
    if (window == null || right.inSql()) {
      return Stream.empty();
    }
    Mutant slow =
        new Mutant(
            "slow-watermark",
            slowed(right),
            Step.Boundary.NONE,
            (its, own) -> !own.rows().isEmpty());
    if (window.latenessMillis() == 0
        || window.kind() == Window.Kind.SESSION
        || right.sink().guarantee() != Sink.Guarantee.EXACTLY_ONCE) {
      return Stream.of(slow);
    }
    Job twice = right.replacing(window, new FiresTwice(window));
    return Stream.of(
        slow,
        new Mutant("fires-twice", twice, Step.Boundary.NONE, Committed::differsFrom),
        new Mutant(
            "fires-twice-unchained",
            twice.followedBy(new ByKey()),
            Step.Boundary.NONE,
            Committed::differsFrom));
  }

  private static Job slowed(Job job) {
    Source own = job.source();
    Source slow =
        new Source(
            own.key(),
            own.avro(),
            own.disorderMillis() + NEEDLESS_WAIT_MILLIS,
            own.wide(),
            own.keys());
    return new Job(
        job.seed(), job.api(), job.flink(), job.parallelism(), slow, job.steps(), job.sink());
  }
}
