package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.message.RunStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleBiFunction;

/** What each team's CI saw of one playback, and what its slots spent. */
public record Played(Scenario scenario, Map<Job, Seen> seen, Starts starts) {

  /** A quantile of some measure, over the runs of those kinds. */
  double quantile(double share, ToDoubleBiFunction<Job, Seen> measure, Job.Kind... kinds) {
    double[] sorted = of(measure, kinds);
    return sorted[(int) Math.ceil(share * sorted.length) - 1];
  }

  private double[] of(ToDoubleBiFunction<Job, Seen> measure, Job.Kind... kinds) {
    return seen.entrySet().stream()
        .filter(each -> List.of(kinds).contains(each.getKey().kind()))
        .mapToDouble(each -> measure.applyAsDouble(each.getKey(), each.getValue()))
        .sorted()
        .toArray();
  }

  /** A small run's time, less what its trials take on an idle, warm fleet. */
  public double smallRunExtraSeconds(double share) {
    return quantile(
            share,
            (job, run) ->
                run.millis()
                    - Math.ceil((double) job.trials() / scenario.cores()) * job.trialMillis(),
            Job.Kind.SMALL)
        / 1_000;
  }

  public double runnersPerSlot() {
    return (double) starts.runners / scenario.cores();
  }

  public boolean onlySoundRunsPassed() {
    return seen.entrySet().stream()
        .allMatch(
            each ->
                each.getKey().kind().isTimed()
                    == (each.getValue().run().outcome() == RunStatus.Result.PASS));
  }

  double percentForeseen(double part, Job.Kind kind) {
    return Arrays.stream(of((job, run) -> run.wasForeseen(part) ? 100 : 0, kind))
        .average()
        .orElseThrow();
  }

  /** One line for each run: its label, team, start, trials, time, and the first ends shown. */
  public List<String> runs() {
    return seen.entrySet().stream()
        .map(
            each ->
                "%-14s %s at %7d trials %5d of %5d took %7.0f shown %s"
                    .formatted(
                        each.getKey().label(),
                        each.getKey().team().name(),
                        each.getKey().atMillis(),
                        each.getKey().trials(),
                        each.getKey().trialMillis(),
                        each.getValue().millis(),
                        each.getValue().shownMillis().entrySet().stream()
                            .limit(5)
                            .map(shown -> shown.getKey() + shown.getValue())
                            .toList()))
        .toList();
  }

  @Override
  public String toString() {
    return """
        %s, %d runs
          new runners a slot: %.1f, which took %.1f%% of the slots' time
            %s
          small runs, beyond their own work: p50 %.1f s, p95 %.1f s, worst %.1f s"""
        .formatted(
            scenario,
            seen.size(),
            runnersPerSlot(),
            100 * starts.lostShare(),
            starts.causes(scenario.cores()),
            smallRunExtraSeconds(0.5),
            smallRunExtraSeconds(0.95),
            smallRunExtraSeconds(1));
  }
}
