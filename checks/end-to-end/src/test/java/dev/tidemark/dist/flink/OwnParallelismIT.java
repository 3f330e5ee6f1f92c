package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.flink.jobs.LengthsJob;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnParallelismIT {
  private static final String FAULTS = "faults.search=targeted";

  @TempDir Path folder;

  @Test
  void anOperatorWithAWidthOfItsOwnIsRescaledToo() throws Exception {
    LengthsRun run =
        new LengthsRun(folder, LengthsRun.underAModel(LengthsJob.Totals.class, false, true));

    run.of(LongStream.range(0, 4), "step=own-width", FAULTS).assertPasses();
    assertThat(run.of(LongStream.range(0, 4), "step=own-width-unkeyed", FAULTS).verdicts())
        .map(Verdict::outcome)
        .contains(Outcome.FAIL);
    // A second rescale could grow it back from one task, with no room needed.
    String once = "faults.pinned=[{kind: rescale, point: commit-gap, checkpoint: 2}]";
    assertThat(run.of(LongStream.range(0, 8), "step=unkeyed-after-capped", once).verdicts())
        .as("beside an operator that cannot grow")
        .map(Verdict::outcome)
        .contains(Outcome.FAIL);
  }
}
