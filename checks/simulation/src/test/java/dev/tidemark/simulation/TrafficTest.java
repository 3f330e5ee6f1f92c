package dev.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.simulation.traffic.Burst;
import dev.tidemark.simulation.traffic.BurstScore;
import dev.tidemark.simulation.traffic.FullSize;
import dev.tidemark.simulation.traffic.FullSizeScore;
import dev.tidemark.simulation.traffic.Played;
import dev.tidemark.simulation.traffic.Score;
import dev.tidemark.simulation.traffic.Traffic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The short form, on a tenth of the workers. {@code checks/simulation/traffic} plays any size. */
class TrafficTest {
  @ParameterizedTest
  @CsvSource({"false, true, 1.2", "true, true, 1.35", "false, false, 1.2", "true, false, 1.35"})
  void tenTeamsGetTheirSharesBesideABurstASoakAndAHangingCommit(
      boolean churn, boolean declaresEvents, double factor) {
    Traffic traffic = new Traffic(1, 20, 10, 12.5, 1_500, churn, declaresEvents);
    Played played = SimulatedSite.play(traffic);
    Score score = new Score(traffic, played);

    assertThat(played.onlySoundRunsPassed()).isTrue();
    assertThat(score.factorOnMeanShare(0.95)).as("%s", score).isLessThan(factor);
  }

  @Test
  void fiveFullSizeJobsLoseLittleToNewRunnersThoughTheLeaderIsLost() {
    Played played = SimulatedSite.play(FullSize.burst(1, 32, 40_000, 4, 5_000, true));

    assertThat(played.onlySoundRunsPassed()).isTrue();
    assertThat(played.runnersPerSlot()).as("%s", new FullSizeScore(played)).isLessThan(4);
  }

  /** A slot needs four runners for the commits, and about five for the small runs. */
  @Test
  void aBurstLosesLittleToNewRunners() {
    Burst burst = new Burst(1, 20, 4_700, 11_000, 1, false);
    Played played = SimulatedSite.play(burst);
    BurstScore score = new BurstScore(burst, played);

    assertThat(played.onlySoundRunsPassed()).isTrue();
    assertThat(played.runnersPerSlot()).as("%s", score).isLessThan(20);
    assertThat(score.commitFactor(0.95)).as("%s", score).isLessThan(1.1);
    assertThat(played.smallRunExtraSeconds(1)).as("%s", score).isLessThan(30);
  }
}
