package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.PlantedCauses.assertCause;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each bug in how a Flink job recovers gets its own cause. */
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
    "leaky-guard, flink-watermark-lost",
    "shared-transactional-prefix, transaction-id-clash"
  })
  void flink(String bug, String causes) {
    assertCause("flink-risk", bug, causes);
  }
}
