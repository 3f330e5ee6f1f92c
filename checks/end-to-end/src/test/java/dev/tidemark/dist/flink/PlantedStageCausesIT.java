package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.PlantedCauses.assertCause;

import org.junit.jupiter.api.Test;

/** The bugs that are planted in the examples of several stages get their own causes. */
class PlantedStageCausesIT {
  @Test
  void aStageThatReopensAWindow() {
    assertCause("flink-desks", "no-guard", "flink-watermark-lost");
  }

  @Test
  void aChangeThatIsSentAgain() {
    assertCause("flink-changelog", "resends-counted", "resent-change-counted");
  }
}
