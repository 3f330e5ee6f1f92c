package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.explain.evidence.Inspector;
import dev.tidemark.explain.story.Explanation;
import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.trial.Progress;
import dev.tidemark.verdict.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each planted bug gets its own cause, and a bug that has none in the list gets no other's. */
class PlantedCausesIT {
  /** How many failing seeds of each bug are explained, and where the search for them begins. */
  private static final int SEEDS = Integer.getInteger("seeds", 1);

  private static final long FIRST_SEED = Long.getLong("firstSeed", 1);

  private static final List<String> IN_NO_ONE_OPERATOR =
      List.of("no-alignment", "shared-transactional-prefix");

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

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "quiet-offset-forgotten, unknown offset-replayed",
    "split-counts-once-heard, unknown slowest-partition-ignored",
    "idle-until-watermark, unknown false-idleness",
    "decoder-poisoned, unknown event-filtered",
    "state-dealt-round, unknown",
    "old-versions-cleaned, unknown",
    "union-state-kept, unknown restore-rewrites-committed",
    "retry-finds-no-rows, unknown",
    "watermark-one-ahead, unknown watermark-ahead"
  })
  void fieldReports(String bug, String causes) {
    assertCause("field-reports", bug, causes);
  }

  @Test
  void aStageThatReopensAWindow() {
    assertCause("flink-desks", "no-guard", "flink-watermark-lost");
  }

  @Test
  void aChangeThatIsSentAgain() {
    assertCause("flink-changelog", "resends-counted", "resent-change-counted");
  }

  private static void assertCause(String example, String bug, String causes) {
    LoadedSpec loaded =
        SpecFile.load(
            Examples.file(example, "tidemark.yaml"),
            List.of("workload.events=5000", "workload.keys=100", "pipeline.options.bug=" + bug));
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      List<Verdict> failed =
          LongStream.range(FIRST_SEED, FIRST_SEED + 300L * SEEDS)
              .mapToObj(seed -> harness.run(seed, new Progress()))
              .filter(verdict -> !verdict.findings().isEmpty())
              .limit(SEEDS)
              .toList();
      assertThat(failed).hasSize(SEEDS);
      for (Verdict verdict : failed) {
        Explanation found =
            Explanation.of(
                question -> Inspector.answer(harness, verdict.seed(), question, new Progress()),
                loaded.spec(),
                verdict.findings().get(0),
                Duration.ofMinutes(10),
                progress -> {});
        assertThat(found.cause().toString())
            .as(
                "%s, seed %d: %s%n%s",
                bug, verdict.seed(), found.shrunk().finding(), found.conclusion())
            .isIn(List.of(causes.split(" ")));
        if (bug.equals("side-output-unguarded")) {
          assertThat(found.culprit().operators()).noneMatch(node -> node.name().equals("window"));
        }
        if (IN_NO_ONE_OPERATOR.contains(bug)) {
          assertThat(found.culprit().operators()).as(bug).isEmpty();
        }
      }
    }
  }
}
