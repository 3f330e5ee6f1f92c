package dev.tidemark.bench.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SweepTest {
  private static final RightJob QUICK = new RightJob("quick", Path.of("quick.yaml"));
  private static final RightJob SLOW = new RightJob("slow", Path.of("slow.yaml"));

  private final List<String> trials = new ArrayList<>();
  private final List<String> alarms = new ArrayList<>();
  private Instant now = Instant.EPOCH;

  @Test
  void jobsShareTheTimeEqually() throws Exception {
    Sweep sweep = sweep(List.of(QUICK, SLOW), Long.MAX_VALUE, 8);

    assertThat(trials)
        .containsExactly("quick 7", "quick 8", "quick 9", "quick 10", "slow 7", "slow 8");
    assertThat(alarms).containsExactly("quick 9");
    assertThat(sweep.tallies().values()).map(Tally::allPassed).containsExactly(false, true);
  }

  @Test
  void aJobThatHasItsTrialsLeavesTheTimeToTheOthers() throws Exception {
    sweep(List.of(QUICK, SLOW), 12, 600);

    assertThat(trials).hasSize(24).doesNotHaveDuplicates();
    assertThat(now).isEqualTo(Instant.EPOCH.plus(Duration.ofMinutes(36)));
  }

  @Test
  void aJobThatGotNoTrialHasNotPassed() throws Exception {
    Sweep sweep = sweep(List.of(SLOW, QUICK), Long.MAX_VALUE, 1);

    assertThat(sweep.tallies().values()).map(Tally::allPassed).containsExactly(true, false);
  }

  private Sweep sweep(List<RightJob> jobs, long mostTrials, int minutes) throws Exception {
    Sweep sweep = new Sweep(jobs, 7, mostTrials, 1, Duration.ofMinutes(minutes), () -> now);
    sweep.work(this::run, (job, verdict) -> alarms.add(job.name() + " " + verdict.seed()));
    return sweep;
  }

  private Verdict run(RightJob job, long seed) {
    trials.add(job.name() + " " + seed);
    now = now.plus(Duration.ofMinutes(job.equals(QUICK) ? 1 : 2));
    return seed == 9
        ? Verdict.inconclusive(seed, "It was stopped.")
        : new Verdict(
            seed,
            Outcome.PASS,
            "",
            "",
            Checks.all(Outcome.PASS),
            List.of(),
            null,
            List.of(),
            List.of());
  }
}
