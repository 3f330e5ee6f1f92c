package dev.tidemark.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.worker.supervision.Lifespan;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunnerPlanTest {
  @ParameterizedTest
  @CsvSource({
    "16, 100, 20000, 11, BRIEF",
    "32, 16, 20000, 16, BRIEF",
    "4, 16, 20000, 3, BRIEF",
    "32, 16, 2000, 3, BRIEF",
    "32, 1, 2000000, 2, ONE_RUN",
    "32, 8, 2000000, 9, ONE_RUN",
    "8, 48, 2000000, 8, ONE_RUN",
    "8, 20000, 2000000, 8, SOAK"
  })
  void aRunGetsAsManyRunnersAndAsMuchCompilingAsItIsWorth(
      int cores, int trials, long events, int runners, Lifespan lifespan) {
    RunnerPlan plan = RunnerPlan.upTo(cores, trials, events);

    assertThat(plan.runners()).isEqualTo(runners);
    assertThat(plan.lifespan()).isEqualTo(lifespan);
  }
}
