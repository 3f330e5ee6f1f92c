package dev.tidemark.simulation.traffic;

import dev.tidemark.protocol.message.Team;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Teams' own jobs, which nobody has timed, on workers of eight slots. Their seeds have a long tail:
 * one in 200 takes up to {@code slowest} times the usual.
 */
public record FullSize(
    long seed,
    int workers,
    int startMillis,
    double slowest,
    List<Job> jobs,
    OptionalLong lossAtMillis)
    implements Scenario {
  private static final List<Team> TEAMS =
      IntStream.range(0, 3).mapToObj(i -> new Team("team-" + i, 1, List.of())).toList();
  private static final List<Integer> TRIAL_SECONDS = List.of(10, 35, 60, 70, 200);
  private static final double SLOW_SHARE = 0.005;

  /**
   * Three teams submit five jobs in a drawn order, up to {@code gapMillis} apart. On 32 workers
   * each has 1,000 trials, and the dearest 100.
   *
   * @param losses whether the leader and a worker in 20 are lost after five minutes
   */
  public static FullSize burst(
      long seed, int workers, int startMillis, double slowest, int gapMillis, boolean losses) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<Integer> order = new ArrayList<>(TRIAL_SECONDS);
    Collections.shuffle(order, random);
    List<Job> jobs = new ArrayList<>();
    long atMillis = 0;
    for (int seconds : order) {
      int trials = (seconds == Collections.max(TRIAL_SECONDS) ? 100 : 1_000) * workers / 32;
      jobs.add(job(atMillis, TEAMS.get(jobs.size() % TEAMS.size()), trials, seconds));
      atMillis += random.nextInt(gapMillis + 1);
    }
    OptionalLong loss = losses ? OptionalLong.of(300_000) : OptionalLong.empty();
    return new FullSize(seed, workers, startMillis, slowest, jobs, loss);
  }

  /** One run of the cheapest job, which has 20,000 trials on 32 workers. */
  public static FullSize gate(long seed, int workers, int startMillis, double slowest) {
    Job job = job(0, TEAMS.get(0), 625 * workers, TRIAL_SECONDS.get(0));
    return new FullSize(seed, workers, startMillis, slowest, List.of(job), OptionalLong.empty());
  }

  private static Job job(long atMillis, Team team, int trials, int seconds) {
    String name = "job-of-" + seconds;
    return new Job(atMillis, Job.Kind.BURST, team, name, name, trials, seconds * 1_000, true);
  }

  @Override
  public int slots() {
    return 8;
  }

  @Override
  public List<Team> teams() {
    return TEAMS;
  }

  @Override
  public double dearFactor() {
    return 2;
  }

  @Override
  public double spread(long trialSeed) {
    SplittableRandom random = new SplittableRandom(seed << 32 ^ trialSeed);
    return random.nextDouble() < SLOW_SHARE
        ? random.nextDouble(slowest / 2, slowest)
        : Math.exp(0.25 * random.nextGaussian());
  }

  @Override
  public long patienceMillis() {
    return 7_200_000;
  }

  @Override
  public String toString() {
    return "Full size, seed %s, on %s workers".formatted(seed, workers);
  }
}
