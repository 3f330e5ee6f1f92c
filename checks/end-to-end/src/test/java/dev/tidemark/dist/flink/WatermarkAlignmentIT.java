package dev.tidemark.dist.flink;

import static dev.tidemark.verdict.Outcome.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Finding;
import dev.tidemark.verdict.FindingKind;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two sources in one group, whose partitions are paused when they run ahead. */
class WatermarkAlignmentIT {
  private static final String JOIN = "kind: as-of, ties: last, late: used, lineage: values-only";
  private static final String SETS =
      "pipeline.options.join=map pipeline.parallelism=2 pipeline.options.time=";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"2.3", "1.20"})
  void aRightJobPassesWhileItsPartitionsArePaused(String release) throws Exception {
    List<Verdict> verdicts = run(release, "aligned");

    assertThat(verdicts).allMatch(verdict -> verdict.outcome() == PASS);
    assertThat(verdicts).flatMap(Verdict::coverage).contains("hosting/with-paused-partitions");
  }

  /** Without faults, so that only alignment can hold a partition up. */
  @ParameterizedTest
  @ValueSource(strings = {"2.3", "1.20"})
  void aGeneratorThatTakesAPausedPartitionForIdleFails(String release) throws Exception {
    assertThat(run(release, "aligned-own-idleness faults.search=none"))
        .flatMap(Verdict::findings)
        .map(Finding::kind)
        .contains(FindingKind.BAD_WATERMARK);
    assertThat(run(release, "own-idleness faults.search=none"))
        .allMatch(verdict -> verdict.outcome() == PASS);
  }

  private List<Verdict> run(String release, String time) throws Exception {
    try (Harness harness =
        new HostedJob(folder, release).open("tumbling: 1m", JOIN, (SETS + time).split(" "))) {
      return Examples.verdicts(harness, 15).toList();
    }
  }
}
