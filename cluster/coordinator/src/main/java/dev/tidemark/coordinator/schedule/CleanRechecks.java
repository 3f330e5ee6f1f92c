package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.coordinator.state.Saved;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.verdict.Outcome;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that a run's warm runners are compared with a <i>clean</i> one: a JVM that has run no
 * other trial. Warm runners have much the same history, so they agree even if an earlier trial has
 * left something behind that changes a verdict.
 *
 * <p>The run's first seed gets such an execution, and so do its first failure and some rechecks
 * that are spread over it. A cold JVM is slow, so the first seed goes out at the start, to two
 * workers at once. In a long run on a large fleet the others go out then too, and their rechecks
 * wait for runners that have grown old.
 */
final class CleanRechecks {
  /** What starting a JVM and loading a job may add to a trial. */
  static final long COLD_MILLIS = 10_000;

  /** So many parts of a run's rechecks each begin with a clean one. */
  private static final int PARTS = 4;

  /** In a smaller fleet, cold JVMs at the start would hold up a large part of it. */
  private static final int FEWEST_SLOTS_TO_GO_AHEAD = 32;

  private record Execution(long seed, int process) {}

  /** Empty if the run asks for no rechecks. */
  final Optional<Long> sample;

  private final Supplier<Optional<Long>> firstFailure;
  private final Set<Long> spread = new HashSet<>();

  /**
   * The seeds that go out ahead, each with the fresh seeds that are left when its recheck is due.
   */
  final Map<Long, Integer> ahead = new LinkedHashMap<>();

  private final Set<Execution> clean = new HashSet<>();
  private final Set<Long> wentOut = new HashSet<>();

  CleanRechecks(Plan plan, Fleet fleet, Supplier<Optional<Long>> firstFailure) {
    this.firstFailure = firstFailure;
    sample = Optional.of(plan.seeds().at(0)).filter(plan::samples);
    long[] sampled =
        IntStream.range(0, plan.seeds().size())
            .mapToLong(plan.seeds()::at)
            .filter(plan::samples)
            .toArray();
    boolean goAhead =
        fleet.slots() >= FEWEST_SLOTS_TO_GO_AHEAD && !EarlyRechecks.isShort(plan, fleet);
    for (int part = 0; part < PARTS && sampled.length > 0; part++) {
      long seed = sampled[part * sampled.length / PARTS];
      spread.add(seed);
      if (goAhead && !isSample(seed)) {
        ahead.put(seed, plan.seeds().size() / PARTS * (PARTS - part));
      }
    }
  }

  boolean isSample(long seed) {
    return sample.isPresent() && sample.get() == seed;
  }

  /** Whether the unsaved seed that now goes out is the first copy of one that begins clean. */
  boolean beginsWith(long seed, boolean goesOutTwice) {
    return (ahead.containsKey(seed) || (isSample(seed) && goesOutTwice)) && wentOut.add(seed);
  }

  boolean isDue(Saved saved, int freshLeft) {
    return saved.verdict().outcome() != Outcome.PASS
        || freshLeft <= ahead.getOrDefault(saved.verdict().seed(), freshLeft);
  }

  void ran(Report.Result result) {
    long seed = result.verdict().seed();
    if (!result.sharedRunner()
        && (spread.contains(seed) || result.verdict().outcome() == Outcome.FAIL)) {
      clean.add(new Execution(seed, result.process()));
    }
  }

  /**
   * Whether only a clean execution may end the seed's recheck. A new leader does not know where the
   * saved one ran, and so asks for another.
   */
  boolean isOwed(long seed, @Nullable Saved saved) {
    return (spread.contains(seed) || firstFailure.get().equals(Optional.of(seed)))
        && (saved == null || !clean.contains(new Execution(seed, saved.process())));
  }
}
