package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.PlantedCauses.assertCause;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each planted bug gets its own cause, and a bug that has none in the list gets no other's. */
class PlantedCausesIT {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "gap-duplicate, restore-commits-and-resends",
    "gap-loss, restore-skips-commit",
    "recommit, restore-rewrites-committed restore-commits-and-resends",
    "commit-on-snapshot, early-commit",
    "exact-notice, notice-not-subsumed",
    "abort-discards, abandoned-rows-dropped",
    "resend-on-lost-reply, resent-after-lost-reply",
    "swallowed-commit-error, commit-error-ignored",
    "transaction-id-reuse, transaction-id-clash",
    "rescale-drops-pending, rescale-drops-transactions",
    "no-final-commit, no-final-commit",
    "side-output-unguarded, outside-transaction",
    "no-alignment, no-alignment",
    "offset-off-by-one, offset-replayed",
    "snapshot-aliasing, snapshot-shares-state",
    "timers-not-restored, window-state-not-restored",
    "join-state-not-saved, join-state-not-restored",
    "max-watermark, watermark-ahead-of-inputs",
    "watermark-not-restored, watermark-lost",
    "lateness-off-by-one, lateness-boundary",
    "late-dropped, late-dropped",
    "late-both-routes, late-wrong-route",
    "update-added-twice, update-added",
    "idle-under-backpressure, false-idleness",
    "negative-time, wrong-window",
    "dedup-by-value, event-dropped",
    "unit-ignored, unit-misread",
    "default-lost, default-missing",
    "fields-by-position, fields-by-position",
    "rollback-misreads-state, state-misread"
  })
  void reference(String bug, String causes) {
    assertCause("reference", bug, causes);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "quiet-offset-forgotten, unknown offset-replayed",
    "split-counts-once-heard, unknown slowest-partition-ignored",
    "idle-until-watermark, unknown false-idleness",
    "decoder-poisoned, unknown event-filtered wrong-logic",
    "state-dealt-round, unknown",
    "old-versions-cleaned, unknown wrong-logic",
    "union-state-kept, unknown restore-rewrites-committed",
    "retry-finds-no-rows, unknown",
    "watermark-one-ahead, unknown watermark-ahead"
  })
  void fieldReports(String bug, String causes) {
    assertCause("field-reports", bug, causes);
  }
}
