package dev.tidemark.coordinator.state;

import dev.tidemark.protocol.message.Obstacles;
import dev.tidemark.protocol.message.RunStatus;
import dev.tidemark.verdict.Scope;
import dev.tidemark.verdict.UndecidedCells;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what is green. A run that has ended passes only if no run of its content has a failure,
 * and nothing is in {@link #doubt}. Every client shows this answer, and a list of known problems
 * can excuse only the failures.
 *
 * @param cells the coverage of its trials
 * @param known what all runs of its content have counted
 */
record GateRule(Run run, Scope scope, Set<String> cells, KnownFailures.Known known) {
  RunStatus.Result outcome() {
    return run.running() ? RunStatus.Result.RUNNING : obstacles().outcome();
  }

  Obstacles obstacles() {
    Stream<Obstacles.FailedRun> own =
        run.hasFailure()
            ? Stream.of(new Obstacles.FailedRun(run.plan.id(), false))
            : Stream.empty();
    return new Obstacles(
        Stream.concat(own, known.failures().stream().map(KnownFailures.Failure::run))
            .distinct()
            .toList(),
        doubt());
  }

  /** Why the run would not pass even if no trial had a finding. */
  private @Nullable String doubt() {
    if (run.state != RunStatus.State.COMPLETE) {
      return "Not every seed has run";
    }
    if (run.tally.inconclusive > 0) {
      return "Some trials were inconclusive";
    }
    if (run.tally.unfinished > 0) {
      return "Some trials did not run to their end";
    }
    return UndecidedCells.why(cells)
        .filter(any -> run.hasFailure())
        .map(why -> "In some trials, " + why)
        .or(this::disagreement)
        .or(this::untestedRebuild)
        .orElse(scope.shortfall());
  }

  private Optional<String> untestedRebuild() {
    return Rebuilds.readAndChanged(run, cells)
        .map(
            entry ->
                "A rebuild with other stamps in %s was given this run, whose trials read that file. Give it a new label, or submit the first build again"
                    .formatted(entry))
        .or(this::spoiltOnOtherStamps);
  }

  private Optional<String> spoiltOnOtherStamps() {
    return known.onOtherStamps().stream()
        .findFirst()
        .map(
            other ->
                "Another build of this revision has a failure or an alarm in run %s, whose trials read a stamp that differs here. If that stamp was the cause, give this build a new label"
                    .formatted(other.id()));
  }

  private Optional<String> disagreement() {
    String alarm = "Determinism alarm: seed %d gave two different results";
    if (run.tally.alarms.trials > 0) {
      return Optional.of(alarm.formatted(run.tally.alarms.seeds.get(0)));
    }
    if (!run.unverified.isEmpty()) {
      return Optional.of("The recheck of seed " + run.unverified.get(0) + " was inconclusive");
    }
    return known.alarms().stream()
        .findFirst()
        .map(other -> alarm.formatted(other.seed()) + " in run " + other.run().id());
  }

  /** What the counts of its trials do not show. */
  @Nullable String reason() {
    if (!run.hasFailure() && !known.failures().isEmpty()) {
      KnownFailures.Failure other = known.failures().get(0);
      String own =
          run.everySeedPassed()
              ? "These seeds passed"
              : Objects.requireNonNullElse(run.reason, "None of these seeds failed");
      return "%s, but %s failed in run %s".formatted(own, other.trial(), other.run().run());
    }
    if (run.reason != null) {
      return run.reason;
    }
    if (run.tally.failedReruns.trials > 0) {
      return "A rerun of seed %d failed, and is saved beside its verdict"
          .formatted(run.tally.failedReruns.seeds.get(0));
    }
    return disagreement()
        .or(this::untestedRebuild)
        .orElse(run.everySeedPassed() ? scope.shortfall() : null);
  }
}
