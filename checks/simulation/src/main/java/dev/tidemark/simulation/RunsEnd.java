package dev.tidemark.simulation;

import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.protocol.message.TrialId;
import java.util.List;
import java.util.stream.Stream;

/** Once the faults are over, a run gets its answer unless its machines cannot decide a seed. */
final class RunsEnd {
  private final Facts facts;
  private final Testimony testimony;

  RunsEnd(Facts facts, Testimony testimony) {
    this.facts = facts;
    this.testimony = testimony;
  }

  /** Whether the run waited for a failure that its machines cannot decide without an operator. */
  boolean isUndecidable(RunStatus run, long submittedAtMillis) {
    return waiting(run, submittedAtMillis)
        .anyMatch(trial -> isUndecidable(trial, submittedAtMillis));
  }

  /**
   * A run that has failed shows no unconfirmed failures, and neither does one whose failures the
   * operator has dropped since it ended. Any failure that stood in its time may then be one.
   */
  private Stream<TrialId> waiting(RunStatus run, long submittedAtMillis) {
    boolean hidesThem =
        run.outcome() == RunStatus.Result.FAIL
            || facts.cluster.operator.wasAtWorkSince(submittedAtMillis);
    Stream<Long> seeds =
        hidesThem && run.state() == RunStatus.State.ABANDONED
            ? Facts.seedsOf(run).stream()
            : run.unconfirmed().stream().map(failure -> failure.example().seed());
    return seeds
        .map(seed -> new TrialId(run.commitId(), seed))
        .filter(trial -> testimony.hasFailure(trial, submittedAtMillis));
  }

  private boolean isUndecidable(TrialId trial, long sinceMillis) {
    Pipeline pipeline = facts.pipelineOf(trial.commit());
    List<String> liars = testimony.liars(trial, sinceMillis);
    long able =
        facts
            .cluster
            .soundWorkers()
            .filter(worker -> !liars.contains(worker.host.name))
            .filter(worker -> !pipeline.isInconclusive(trial.seed(), worker.heapMebibytes()))
            .count();
    return able < facts.cluster.firstWitnesses || testimony.isAlarming(trial, sinceMillis);
  }

  void abandonedInCalm(RunStatus run, long submittedAtMillis) {
    Pipeline pipeline = facts.pipelineOf(run.commitId());
    facts.require(
        facts.hasInconclusiveSeed(run)
            || waiting(run, submittedAtMillis)
                .anyMatch(trial -> pipeline.at(trial.seed()) == Pipeline.Nature.ERRATIC),
        Promise.RUNS_END,
        "A run that a sound worker could finish was abandoned",
        run.reason() + " in " + run.run());
  }
}
