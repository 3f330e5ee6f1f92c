package dev.tidemark.explain.story;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.explain.evidence.KeyHistory;
import dev.tidemark.spec.SpecFile;
import dev.tidemark.verdict.Ending;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.GuardCells;
import dev.tidemark.verdict.Happening;
import dev.tidemark.verdict.Symptom;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GuardRulesTest {
  private static final String SPEC =
      """
      pipeline: {name: sums, engine: flink, jars: job.jar, entry-point: Job}
      contract:
        inputs: {payments: {format: json, key: k, time: t, watermarks: 5s}}
        stages: {sums: {window: {tumbling: 1m, late: dropped}}}
        outputs: {out: {}}
      """;

  private static Observations afterARestore(
      FindingKind kind, @Nullable Symptom symptom, String... cells) {
    Finding finding =
        new Finding(kind, 1, 9, "", null, "a", null, null, null, null, symptom, null, null);
    Verdict verdict =
        Verdict.inconclusive(0, Ending.FINISHED)
            .withFindings(List.of(finding))
            .withCells(List.of(cells));
    List<Happening> timeline =
        List.of(new Happening(1, "coordinator", Happening.Kind.RESTORE, 1, ""));
    return new Observations(
        SpecFile.parse(SPEC, Path.of("."), List.of()),
        finding,
        new KeyHistory(
            verdict, null, 1, List.of(), null, List.of(), timeline, List.of(), List.of()),
        new CommitRulesTest.NothingChanges());
  }

  private static Cause ofAReopenedWindow(String... cells) {
    return CauseRules.causeOf(afterARestore(FindingKind.WINDOW_REOPENED, null, cells));
  }

  @Test
  void onlyAJobWithAnUnguardedWindowIsToldToAddTheGuard() {
    assertThat(ofAReopenedWindow()).isEqualTo(Cause.FLINK_WATERMARK_LOST);
    assertThat(ofAReopenedWindow(GuardCells.SOME_WINDOWS)).isEqualTo(Cause.FLINK_WATERMARK_LOST);
    assertThat(ofAReopenedWindow(GuardCells.ALL_WINDOWS)).isEqualTo(Cause.UNKNOWN);
    assertThat(ofAReopenedWindow(GuardCells.ALL_WINDOWS, GuardCells.OUTDATED))
        .isEqualTo(Cause.GUARD_OUTDATED);
    assertThat(ofAReopenedWindow(GuardCells.ALL_WINDOWS, GuardCells.UNNAMED))
        .isEqualTo(Cause.GUARD_WITHOUT_TIMELINE);
  }

  @Test
  void aKeptTimelineIsEvident() {
    Observations kept = afterARestore(FindingKind.BAD_WATERMARK, Symptom.TIMELINE_KEPT);

    assertThat(CauseRules.evident(kept)).contains(Cause.TIMELINE_KEPT);
    assertThat(Facts.of(kept)).isEmpty();
  }
}
