package dev.tidemark.flink.plan;

import dev.tidemark.flink.bind.BoundSource;
import dev.tidemark.spec.Spec;
import java.util.Collection;

/**
 * When a chain's tasks finish in production. In a trial every task runs until the input's end, so
 * this says what a checkpoint of the real job may hold of them.
 */
public enum Finishing {
  /** Only when the whole job does, if ever. */
  WITH_THE_JOB,
  /** While the job runs on, so some checkpoints hold its state and later ones say "finished". */
  SOME_TIME,
  /** As soon as it has passed on its preloaded records, so no deployment finds its state. */
  AT_ONCE;

  /** Takes the sources that feed a chain, and all those of the job. */
  static Finishing of(
      Collection<BoundSource<?, ?>> upstream, Collection<BoundSource<?, ?>> all, Spec spec) {
    if (!upstream.stream().allMatch(BoundSource::endsInProduction)
        || upstream.size() == all.size()) {
      return WITH_THE_JOB;
    }
    return upstream.stream()
            .flatMap(source -> source.topics().stream())
            .allMatch(spec.workload()::preloads)
        ? AT_ONCE
        : SOME_TIME;
  }
}
