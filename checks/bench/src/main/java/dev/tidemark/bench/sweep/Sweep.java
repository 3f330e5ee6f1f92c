package dev.tidemark.bench.sweep;

import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/**
 * Shares runners among jobs until the time or the seeds run out. The jobs take turns. A turn is as
 * long as it can be, because each new job costs a runner its compiled code.
 */
final class Sweep {
  /** Long enough that warming up is a small part of it. */
  private static final Duration LONGEST_TURN = Duration.ofMinutes(10);

  /** Runs one trial at a time. */
  interface Runner {
    Verdict run(RightJob job, long seed) throws IOException, InterruptedException;
  }

  private final Map<RightJob, Tally> tallies = new LinkedHashMap<>();
  private final List<Map.Entry<RightJob, Tally>> order;
  private final InstantSource clock;
  private final Instant end;
  private final Duration turn;
  private int turnsTaken;

  Sweep(
      List<RightJob> jobs,
      long firstSeed,
      long mostTrials,
      int runners,
      Duration length,
      InstantSource clock) {
    jobs.forEach(job -> tallies.put(job, new Tally(firstSeed, mostTrials)));
    this.order = List.copyOf(tallies.entrySet());
    this.clock = clock;
    this.end = clock.instant().plus(length);
    int turnsOfARunner = (jobs.size() + runners - 1) / runners;
    this.turn = Collections.min(List.of(LONGEST_TURN, length.dividedBy(turnsOfARunner)));
  }

  /** Keeps one runner busy to the end, and tells of each trial that does not pass. */
  void work(Runner runner, BiConsumer<RightJob, Verdict> alarms)
      throws IOException, InterruptedException {
    for (var next = nextTurn(); next.isPresent(); next = nextTurn()) {
      RightJob job = next.get().getKey();
      Tally tally = next.get().getValue();
      Instant until = Collections.min(List.of(end, clock.instant().plus(turn)));
      while (clock.instant().isBefore(until)) {
        OptionalLong seed = tally.nextSeed();
        if (seed.isEmpty()) {
          break;
        }
        Verdict verdict = runner.run(job, seed.getAsLong());
        tally.add(verdict.outcome());
        if (verdict.outcome() != Outcome.PASS) {
          alarms.accept(job, verdict);
        }
      }
    }
  }

  private synchronized Optional<Map.Entry<RightJob, Tally>> nextTurn() {
    for (int tried = 0; tried < order.size() && clock.instant().isBefore(end); tried++) {
      Map.Entry<RightJob, Tally> next = order.get(turnsTaken++ % order.size());
      if (next.getValue().hasSeeds()) {
        return Optional.of(next);
      }
    }
    return Optional.empty();
  }

  Map<RightJob, Tally> tallies() {
    return Collections.unmodifiableMap(tallies);
  }
}
