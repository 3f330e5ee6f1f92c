package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.PlantedCauses.assertCause;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each bug that is planted in a Flink job gets its own cause. */
class PlantedFlinkCausesIT {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "gap-duplicate, restore-commits-and-resends",
    "gap-loss, restore-skips-commit",
    "recommit, restore-rewrites-committed restore-commits-and-resends",
    "commit-on-snapshot, early-commit",
    "resend-on-lost-reply, resent-after-lost-reply",
    "swallowed-commit-error, commit-error-ignored",
    "side-output-unguarded, outside-transaction",
    "no-alignment, no-alignment",
    "join-state-not-saved, join-state-not-restored",
    "watermark-not-restored, flink-watermark-lost",
    "lateness-off-by-one, lateness-boundary",
    "late-dropped, late-dropped",
    "update-added-twice, update-added",
    "dedup-by-value, event-dropped",
    "unit-ignored, unit-misread",
    "default-lost, default-missing",
    "leaky-guard, flink-watermark-lost",
    "shared-transactional-prefix, transaction-id-clash"
  })
  void flink(String bug, String causes) {
    assertCause("flink-risk", bug, causes);
  }

  @Test
  void aStageThatReopensAWindow() {
    assertCause("flink-desks", "no-guard", "flink-watermark-lost");
  }

  @Test
  void aChangeThatIsSentAgain() {
    assertCause("flink-changelog", "resends-counted", "resent-change-counted");
  }
}
