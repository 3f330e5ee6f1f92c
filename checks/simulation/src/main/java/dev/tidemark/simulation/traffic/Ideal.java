package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.message.Team;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;

/**
 * How long each run would take if cores were a fluid: no cold start, no recheck and no tail. Busy
 * teams have exactly their weights' shares, and each finishes its runs in order, small ones first.
 * It shares no code with the scheduler.
 */
final class Ideal {
  private static final int STEP_MILLIS = 10;
  private static final int SAMPLES = 1_000;

  private Ideal() {}

  /**
   * Every team is served so. Each is then done sooner than it really was, and leaves the others
   * more.
   */
  static Map<Job, Long> ofAll(Traffic traffic) {
    return millis(traffic.jobs(), traffic.cores(), nowMillis -> 0);
  }

  /** Each team is served so, on the share that the other teams' real runs left it. */
  static Map<Job, Long> onFairShares(Traffic traffic, Map<Job, Seen> seen) {
    Map<Job, Long> took = new HashMap<>();
    for (Team team : traffic.teams()) {
      took.putAll(
          millis(
              traffic.jobs().stream().filter(job -> job.team().equals(team)).toList(),
              traffic.cores(),
              otherWeight(team, seen)));
    }
    return took;
  }

  /** The mean part of the fleet that was the job's team's, for so long after its submit. */
  static double meanShare(Job job, double millis, Map<Job, Seen> seen) {
    LongToIntFunction others = otherWeight(job.team(), seen);
    double weight = job.team().weight();
    return IntStream.range(0, SAMPLES)
        .mapToDouble(
            i ->
                weight
                    / (weight + others.applyAsInt(job.atMillis() + (long) (millis * i / SAMPLES))))
        .average()
        .orElseThrow();
  }

  private static LongToIntFunction otherWeight(Team team, Map<Job, Seen> seen) {
    List<Map.Entry<Job, Seen>> others =
        seen.entrySet().stream()
            .filter(run -> run.getKey().kind().isTimed() && !run.getKey().team().equals(team))
            .toList();
    return nowMillis ->
        others.stream()
            .filter(run -> run.getValue().wantsCoresAt(nowMillis - run.getKey().atMillis()))
            .map(run -> run.getKey().team())
            .distinct()
            .mapToInt(Team::weight)
            .sum();
  }

  private static Map<Job, Long> millis(List<Job> jobs, int cores, LongToIntFunction otherWeightAt) {
    Deque<Job> coming = new ArrayDeque<>(jobs);
    coming.removeIf(job -> !job.kind().isTimed());
    Map<Job, Double> left = new LinkedHashMap<>();
    Map<Job, Long> took = new HashMap<>();
    for (long nowMillis = 0; !coming.isEmpty() || !left.isEmpty(); nowMillis += STEP_MILLIS) {
      while (!coming.isEmpty() && coming.element().atMillis() <= nowMillis) {
        left.put(coming.element(), coming.remove().cpuMillis());
      }
      Map<Team, Job> served = new HashMap<>();
      left.keySet().stream()
          .sorted(Comparator.comparing(job -> job.kind() != Job.Kind.SMALL))
          .forEach(job -> served.putIfAbsent(job.team(), job));
      double perWeight =
          (double) STEP_MILLIS
              * cores
              / (served.keySet().stream().mapToInt(Team::weight).sum()
                  + (served.isEmpty() ? 1 : otherWeightAt.applyAsInt(nowMillis)));
      for (Job job : served.values()) {
        if (left.merge(job, -perWeight * job.team().weight(), Double::sum) <= 0) {
          left.remove(job);
          took.put(job, nowMillis + STEP_MILLIS - job.atMillis());
        }
      }
    }
    return took;
  }
}
