package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Outcome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job adds up each key's windows, under a stage with no formulas. */
class UnstatedValuesIT {
  @TempDir Path folder;

  @Test
  void stateThatARestartLosesKeepsTheTrialFromPassing() throws Exception {
    assertThat(run("balance-in-a-field").verdicts())
        .allMatch(each -> each.outcome() == Outcome.INCONCLUSIVE)
        .allSatisfy(each -> assertThat(each.reason()).contains("faults change its rows"));
    run("balance-in-state").assertEachTrialPasses();
  }

  private TimeRun run(String release) throws Exception {
    String stages =
        Files.readString(new Releases(folder, "2.3").spec(release, false))
            .replaceFirst("window: (.*)", "stages: {minute: {from: events, window: $1}}")
            .replaceFirst("fields: \\{key: key.*", "from: minute");
    return TimeRun.of(
        folder,
        stages,
        LongStream.of(0, 4),
        "faults={search: none, checkpoints: 6, pinned: [{kind: kill, point: any-time, at: 15m}]}");
  }
}
