package dev.tidemark.dist.flink;

import static dev.tidemark.dist.flink.Examples.open;
import static dev.tidemark.dist.flink.Examples.verdicts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.BadInputException;
import dev.tidemark.verdict.Checks;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A real job under a contract of stages. */
class StagesIT {
  private static final String EXAMPLE = "flink-desks";
  private static final String SMALL = "workload.events=4000 workload.keys=40 ";

  @Test
  void theRightJobGetsAllFiveAnswers() {
    try (Harness harness = open(EXAMPLE, SMALL.strip())) {
      List<Verdict> verdicts = verdicts(harness, 7).toList();

      assertThat(verdicts).extracting(Verdict::outcome).containsOnly(Outcome.PASS);
      assertThat(verdicts)
          .extracting(Verdict::checks)
          .contains(
              new Checks(Outcome.PASS, Outcome.PASS, Outcome.PASS, Outcome.PASS, Outcome.PASS));
    }
  }

  /** The inputs are idle between records, and the salt puts the fault at the final notice. */
  @Test
  void theEndOfOneInputDoesNotPassTheLastRecordOfAnother() {
    String sparse =
        "workload.events=400 workload.keys=20 workload.span=40h faults.search=none"
            + " faults.pinned=[{\"kind\":\"close\",\"point\":\"end-of-input\",\"role\":\"window\",\"salt\":3}]";
    try (Harness harness = open(EXAMPLE, sparse)) {
      assertThat(verdicts(harness, 40)).extracting(Verdict::outcome).containsOnly(Outcome.PASS);
    }
  }

  @ParameterizedTest
  @CsvSource({"'', PASS", "pipeline.options.bug=ids-on-the-heap, FAIL"})
  void restoresFallBetweenRecordsAndResendsThatFollowThemClosely(String bug, Outcome outcome) {
    try (Harness harness =
        open(
            EXAMPLE,
            (SMALL + "workload.span=30h workload.inputs.fills.resent-within=50s " + bug).strip())) {
      assertThat(verdicts(harness, 8).filter(verdict -> verdict.outcome() == outcome))
          .hasSizeGreaterThanOrEqualTo(bug.isEmpty() ? 8 : 3);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "ids-on-the-heap, dedup, duplicate",
    "last-id-only, dedup, duplicate",
    "no-wait-for-marks, value, wrong-join",
    "value-truncated, value, wrong-total",
    "no-guard, book-minute, window-reopened",
    "no-lateness, book-minute, late-misrouted",
    "updates-added, desk-quarter, wrong-total",
    "updates-ignored, desk-quarter, wrong-total",
    "timer-left-set, unhedged, wrong-total",
    "late-at-least-once, late-fills, duplicate"
  })
  void eachPlantedBugFailsAtItsStage(String bug, String stage, String kind) {
    try (Harness harness = open(EXAMPLE, SMALL + "pipeline.options.bug=" + bug)) {
      List<Finding> findings =
          verdicts(harness, 40)
              .filter(verdict -> verdict.outcome() == Outcome.FAIL)
              .findFirst()
              .orElseThrow()
              .findings();

      assertThat(findings.get(0).stage()).isEqualTo(stage);
      assertThat(findings).extracting(finding -> finding.kind().toString()).contains(kind);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "contract.stages.dedup.operator=nothing, No operator could be the contract's stage dedup",
    "contract.stages.dedup.operator=marks, no keyed operator",
    "contract.stages.value.operator=book-guard, a join needs two"
  })
  void anOperatorThatDoesNotFitItsStageIsRefused(String set, String why) {
    assertThatThrownBy(() -> open(EXAMPLE, set).close())
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(why);
  }
}
