package dev.tidemark.coordinator.schedule;

import dev.tidemark.coordinator.state.Plan;
import dev.tidemark.coordinator.state.Saved;
import dev.tidemark.protocol.message.Report;
import dev.tidemark.verdict.Outcome;
import java.util.HashSet;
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
 * workers at once.
 */
final class CleanRechecks {
  /** What starting a JVM and loading a job may add to a trial. */
  static final long COLD_MILLIS = 10_000;

  /** So many parts of a run's rechecks each begin with a clean one. */
  private static final int PARTS = 4;

  private record Execution(long seed, int process) {}

  /** Empty if the run asks for no rechecks. */
  final Optional<Long> sample;

  private final Supplier<Optional<Long>> firstFailure;
  private final Set<Long> spread = new HashSet<>();
  private final Set<Execution> clean = new HashSet<>();
  private boolean sampleWentOut;

  CleanRechecks(Plan plan, Supplier<Optional<Long>> firstFailure) {
    this.firstFailure = firstFailure;
    sample = Optional.of(plan.seeds().at(0)).filter(plan::samples);
    long[] sampled =
        IntStream.range(0, plan.seeds().size())
            .mapToLong(plan.seeds()::at)
            .filter(plan::samples)
            .toArray();
    for (int part = 0; part < PARTS && sampled.length > 0; part++) {
      spread.add(sampled[part * sampled.length / PARTS]);
    }
  }

  boolean isSample(long seed) {
    return sample.isPresent() && sample.get() == seed;
  }

  /** Whether the seed that now goes out is the first of the sample's two copies. */
  boolean beginsWith(long seed) {
    boolean first = isSample(seed) && !sampleWentOut;
    sampleWentOut |= first;
    return first;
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
