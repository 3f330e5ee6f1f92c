package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new release may be given the records that the old one had in flight. */
class UnalignedUpgradesIT {
  private static final String BY_SAVEPOINT = "assume.savepoint-upgrades=true";

  @TempDir Path folder;

  @Test
  void aReleaseThatMisreadsThemFailsUnlessItStartsFromASavepoint() throws Exception {
    assertThat(run("sent-in-mills", 16).verdicts())
        .anyMatch(each -> each.outcome() == Outcome.FAIL);
    run("sent-in-mills", 16, BY_SAVEPOINT).assertEachTrialPasses();
    run("sent-in-cents", 16, "pipeline.options.release=2").assertEachTrialPasses();
  }

  @Test
  void oneWithOtherTasksMustSayThatItDoes() throws Exception {
    assertThat(run("first", 1).verdicts().get(0).reason()).contains("savepoint-upgrades: true");
    run("first", 1, BY_SAVEPOINT).assertEachTrialPasses();
  }

  private TimeRun run(String release, int seeds, String... sets) throws Exception {
    Stream<String> unaligned =
        Stream.of(
            "pipeline.configuration.execution.checkpointing.unaligned.enabled=true",
            "assume.no-too-late-after-restore=true",
            "faults.checkpoints=20",
            "faults.exclude=[rescale]");
    return TimeRun.of(
        folder,
        Files.readString(new Releases(folder, "2.3").spec(release, "sent-in-cents")),
        LongStream.range(0, seeds),
        Stream.concat(unaligned, Stream.of(sets)).toArray(String[]::new));
  }
}
