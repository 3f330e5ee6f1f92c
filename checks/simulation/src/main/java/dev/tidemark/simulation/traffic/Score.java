package dev.tidemark.simulation.traffic;

import static java.util.Objects.requireNonNull;

import dev.tidemark.protocol.message.RunStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How long the runs of one playback took, beside their {@link Ideal} and beside what was shown. */
public final class Score {
  private static final int ALLOWANCE_MILLIS = 8_000;

  /**
   * @param shownMillis the time left that was shown, by the time since the submit
   */
  record Seen(RunStatus run, Map<Long, Long> shownMillis) {
    double millis() {
      return requireNonNull(run.timing().endedAtMillis())
          - (double) run.timing().acceptedAtMillis();
    }

    /** From its submit until its last seed was leased. */
    boolean wantsCoresAt(long sinceSubmitMillis) {
      return sinceSubmitMillis >= 0 && sinceSubmitMillis < millis() - run.timing().tailMillis();
    }

    /** Whether the first end that was shown after this part of its time was right within 25%. */
    boolean wasForeseen(double part) {
      return shownMillis.entrySet().stream()
          .filter(shown -> shown.getKey() >= part * millis())
          .findFirst()
          .or(() -> shownMillis.entrySet().stream().reduce((earlier, later) -> later))
          .filter(shown -> Math.abs(shown.getKey() + shown.getValue() - millis()) <= millis() / 4)
          .isPresent();
    }
  }

  private final Traffic traffic;
  private final Map<Job, Seen> seen;
  private final Map<Job, Long> idealMillis;

  Score(Traffic traffic, Map<Job, Seen> seen) {
    this.traffic = traffic;
    this.seen = seen;
    idealMillis = Ideal.onFairShares(traffic, seen);
  }

  private double[] of(ToDoubleBiFunction<Job, Seen> measure, Job.Kind... kinds) {
    return seen.entrySet().stream()
        .filter(each -> List.of(kinds).contains(each.getKey().kind()))
        .mapToDouble(each -> measure.applyAsDouble(each.getKey(), each.getValue()))
        .sorted()
        .toArray();
  }

  private static double quantile(double[] sorted, double share) {
    return sorted[(int) Math.ceil(share * sorted.length) - 1];
  }

  /** A commit's time less 8 s, over its ideal time. */
  public double commitFactor(double share) {
    return commitFactor(share, (job, run) -> requireNonNull(idealMillis.get(job)));
  }

  /** The same, where the ideal is the same work on the mean share of the run's real life. */
  public double factorOnMeanShare(double share) {
    return commitFactor(
        share,
        (job, run) -> {
          long ideal = requireNonNull(idealMillis.get(job));
          return ideal
              * Ideal.meanShare(job, (double) ideal, seen)
              / Ideal.meanShare(job, run.millis(), seen);
        });
  }

  private double commitFactor(double share, ToDoubleBiFunction<Job, Seen> ideal) {
    return quantile(
        of(
            (job, run) -> (run.millis() - ALLOWANCE_MILLIS) / ideal.applyAsDouble(job, run),
            Job.Kind.COMMIT,
            Job.Kind.BURST),
        share);
  }

  /** A small run's time, less what its trials take on an idle, warm fleet. */
  public double smallRunExtraSeconds(double share) {
    return quantile(
            of(
                (job, run) ->
                    run.millis()
                        - Math.ceil((double) job.trials() / traffic.cores()) * job.trialMillis(),
                Job.Kind.SMALL),
            share)
        / 1_000;
  }

  public double hangingSeconds() {
    return of((job, run) -> run.millis(), Job.Kind.HANGS)[0] / 1_000;
  }

  public boolean onlySoundRunsPassed() {
    return seen.entrySet().stream()
        .allMatch(
            each ->
                each.getKey().kind().isTimed()
                    == (each.getValue().run.outcome() == RunStatus.Result.PASS));
  }

  private double percentForeseen(double part, Job.Kind... kinds) {
    return Arrays.stream(of((job, run) -> run.wasForeseen(part) ? 100 : 0, kinds))
        .average()
        .orElseThrow();
  }

  /**
   * One line for each run: its label, team, start, trial, ideal and real time, and the first end
   * shown.
   */
  public List<String> runs() {
    return seen.entrySet().stream()
        .map(
            each ->
                "%-14s %s at %7d trial %5d ideal %7d took %7.0f shown %s"
                    .formatted(
                        each.getKey().label(),
                        each.getKey().team().name(),
                        each.getKey().atMillis(),
                        each.getKey().trialMillis(),
                        idealMillis.getOrDefault(each.getKey(), 0L),
                        each.getValue().millis(),
                        each.getValue().shownMillis.entrySet().stream()
                            .limit(5)
                            .map(shown -> shown.getKey() + shown.getValue())
                            .toList()))
        .toList();
  }

  @Override
  public String toString() {
    Map<Job, Long> allIdeal = Ideal.ofAll(traffic);
    String foreseen =
        Stream.of(Job.Kind.values())
            .filter(Job.Kind::isTimed)
            .map(
                kind ->
                    "%s %.0f%%, %.0f%%"
                        .formatted(kind, percentForeseen(0, kind), percentForeseen(0.5, kind)))
            .collect(Collectors.joining("; "));
    return """
        %s, %d runs
          commits, (time - 8 s) / ideal: p50 %.2f, p95 %.2f, worst %.2f
            p95 on the mean share of its real life: %.2f; if all teams were served ideally: %.2f
          small runs, beyond their own work: p50 %.1f s, p95 %.1f s, worst %.1f s; the hanging commit: %.0f s
          ends shown within 25%%, at first and half-way: %s"""
        .formatted(
            traffic,
            seen.size(),
            commitFactor(0.5),
            commitFactor(0.95),
            commitFactor(1),
            factorOnMeanShare(0.95),
            commitFactor(0.95, (job, run) -> requireNonNull(allIdeal.get(job))),
            smallRunExtraSeconds(0.5),
            smallRunExtraSeconds(0.95),
            smallRunExtraSeconds(1),
            hangingSeconds(),
            foreseen);
  }
}
