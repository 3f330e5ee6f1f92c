package dev.tidemark.dist.flink;

import static dev.tidemark.verdict.Outcome.FAIL;
import static dev.tidemark.verdict.Outcome.PASS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.trial.Harness;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Barriers overtake records, which the checkpoint saves and a rescale deals out again. */
class UnalignedCheckpointsIT {
  private static final String CHECKPOINTING = "pipeline.configuration.execution.checkpointing.";
  private static final String UNALIGNED = CHECKPOINTING + "unaligned.enabled=true ";
  private static final String COPIED_GUARD = "pipeline.options.copied-guard=true ";
  private static final String IN_FLIGHT = "hosting/with-records-in-flight";

  /** The guard aligns the union's shuffles, so it has records in flight only after its window. */
  private static final String UNION = "pipeline.options.union=true pipeline.options.rekeyed=true ";

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "2.3, " + UNION,
    "1.20, " + UNION,
    "2.3, pipeline.options.unguarded=true assume.no-too-late-after-restore=true",
    "2.3, " + COPIED_GUARD + UNION + "faults.exclude=[rescale]",
    "1.20, " + UNION + CHECKPOINTING + "aligned-checkpoint-timeout=20s"
  })
  void aRightJobPassesThoughRecordsWereInFlight(String release, String sets) throws Exception {
    List<Verdict> verdicts = run(release, UNALIGNED + sets);

    assertThat(verdicts).allMatch(verdict -> verdict.outcome() == PASS);
    assertThat(verdicts).flatMap(Verdict::coverage).contains(IN_FLIGHT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"2.3", "1.20"})
  void aGuardThatTakesTheHighestWatermarkFailsAfterARescale(String release) throws Exception {
    assertThat(run(release, UNALIGNED + COPIED_GUARD))
        .filteredOn(verdict -> verdict.outcome() != PASS)
        .hasSizeGreaterThanOrEqualTo(2)
        .allSatisfy(
            verdict -> {
              assertThat(verdict.outcome()).isEqualTo(FAIL);
              assertThat(verdict.coverage()).contains(IN_FLIGHT);
              assertThat(verdict.coverage()).anyMatch(cell -> cell.endsWith("/rescale"));
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", UNALIGNED + CHECKPOINTING + "aligned-checkpoint-timeout=1h"})
  void thatGuardPassesWhileCheckpointsStayAligned(String sets) throws Exception {
    List<Verdict> verdicts = run("2.3", COPIED_GUARD + sets);

    assertThat(verdicts).allMatch(verdict -> verdict.outcome() == PASS);
    assertThat(verdicts).flatMap(Verdict::coverage).doesNotContain(IN_FLIGHT);
  }

  private List<Verdict> run(String release, String sets) throws Exception {
    try (Harness harness =
        new HostedJob(folder, release).open("tumbling: 1m", "", sets.split(" "))) {
      return Examples.verdicts(harness, 20).toList();
    }
  }
}
