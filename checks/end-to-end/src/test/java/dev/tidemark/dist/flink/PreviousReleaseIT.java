package dev.tidemark.dist.flink;

import static dev.tidemark.verdict.Outcome.FAIL;
import static dev.tidemark.verdict.Outcome.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.spec.LoadedSpec;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Symptom;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The job is upgraded from another jar, and rolled back to it. */
class PreviousReleaseIT {
  private static final String SKIP_UNCLAIMED =
      "pipeline.configuration.execution.state-recovery.ignore-unclaimed-state=true";
  private static final String BY_SAVEPOINT = "assume.savepoint-upgrades=true";
  private static final String THERE_AND_BACK =
      "faults={search: none, checkpoints: 6, pinned: [{kind: upgrade, point: any-time, at: 8m}, {kind: rollback, point: any-time, at: 22m}]}";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"2.3, false", "1.20, false", "2.3, true"})
  void aReleaseWithAnotherGraphAndAnEvolvedStatePasses(String flink, boolean unaligned)
      throws Exception {
    String checkpoints = "pipeline.configuration.execution.checkpointing.unaligned.enabled=";
    List<Verdict> verdicts = run(flink, "reshaped", checkpoints + unaligned, BY_SAVEPOINT);

    assertThat(verdicts)
        .allMatch(verdict -> verdict.outcome() == PASS || (unaligned && lostInARescale(verdict)));
    assertThat(verdicts)
        .filteredOn(verdict -> verdict.outcome() != PASS)
        .hasSizeLessThanOrEqualTo(Math.max(1, verdicts.size() / 20));
    if (unaligned) {
      assertThat(
              run(flink, "reshaped", checkpoints + true, BY_SAVEPOINT, "faults.exclude=[rescale]"))
          .allMatch(verdict -> verdict.outcome() == PASS);
    }
    assertThat(verdicts)
        .flatMap(Verdict::coverage)
        .contains("hosting/with-savepoint", "hosting/with-upgrade-from-previous")
        .anyMatch(cell -> cell.endsWith("/upgrade"));
    // With unaligned checkpoints a rollback takes a savepoint, which the search's seldom get.
    List<Verdict> rolledBack =
        unaligned
            ? run(flink, "reshaped", checkpoints + true, BY_SAVEPOINT, THERE_AND_BACK)
            : verdicts;
    assertThat(rolledBack).allMatch(verdict -> verdict.outcome() == PASS);
    assertThat(rolledBack)
        .flatMap(Verdict::coverage)
        .contains("hosting/with-savepoint")
        .anyMatch(cell -> cell.endsWith("/rollback"));
    assertThat(verdicts)
        .filteredOn(verdict -> !verdict.coverage().contains("hosting/with-upgrade-from-previous"))
        .isNotEmpty()
        .allSatisfy(
            verdict ->
                assertThat(verdict.scope().notChecked())
                    .anyMatch(gap -> gap.required() && gap.what().contains("previous release")));
  }

  @ParameterizedTest
  @CsvSource({
    "2.3, window-uid, uid \"minute\"",
    "1.20, source-uid, uid \"events\"",
    "2.3, field-type, ncompatible|Tally.amount"
  })
  void aReleaseThatCannotRestoreTheStateFails(String flink, String release, String reason)
      throws Exception {
    assertThat(run(flink, release, "faults.exclude=[rollback]"))
        .filteredOn(verdict -> verdict.outcome() != PASS)
        .hasSizeGreaterThan(4)
        .allSatisfy(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(FAIL);
              assertThat(verdict.reason()).containsPattern(reason);
            });
  }

  @ParameterizedTest
  @CsvSource({
    "2.3, window-uid, (uid \"minute\"), WRONG_TOTAL",
    "1.20, window-uid, (uid \"minute\"), WRONG_TOTAL",
    "2.3, source-uid, (uid \"events\"), DUPLICATE"
  })
  void aReleaseThatSkipsUnclaimedStateFailsAndNamesTheOperator(
      String flink, String release, String operator, FindingKind kind) throws Exception {
    List<Verdict> failed =
        run(flink, release, SKIP_UNCLAIMED, "faults.exclude=[rollback]").stream()
            .filter(verdict -> verdict.outcome() != PASS)
            .toList();

    assertThat(failed).flatMap(Verdict::findings).map(Finding::kind).contains(kind);
    assertThat(failed)
        .allSatisfy(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(FAIL);
              assertThat(verdict.faults()).anyMatch(step -> step.detail().contains(operator));
            });
  }

  @Test
  void aFailedRollbackSaysSoAndNamesItsCures() throws Exception {
    LoadedSpec loaded =
        SpecFile.load(new Releases(folder, "2.3").spec("map", true), List.of(THERE_AND_BACK));
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      assertThat(Examples.verdicts(harness, 2).map(verdict -> String.valueOf(verdict.reason())))
          .anySatisfy(
              reason ->
                  assertThat(reason)
                      .contains(
                          "The rollback fails",
                          "noting",
                          "ignore-unclaimed-state",
                          "faults.exclude"));
    }
  }

  private List<Verdict> run(String flink, String release, String... sets) throws Exception {
    LoadedSpec loaded =
        SpecFile.load(new Releases(folder, flink).spec(release, true), List.of(sets));
    try (Harness harness = Harness.open(loaded.spec(), loaded.jars())) {
      return Examples.verdicts(harness, Integer.getInteger("seeds", 20)).toList();
    }
  }

  /** As on Flink, whatever the release: see {@link WatermarksInFlightIT}. */
  private static boolean lostInARescale(Verdict verdict) {
    return verdict.outcome() == FAIL
        && verdict.coverage().stream().anyMatch(cell -> cell.endsWith("/rescale"))
        && !verdict.findings().isEmpty()
        && verdict.findings().stream()
            .allMatch(finding -> finding.symptom() == Symptom.OVERTAKEN_BY_WATERMARK);
  }
}
