package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.clock.Now;
import dev.tidemark.dist.flink.TimeRun.Basis;
import dev.tidemark.dist.flink.jobs.MemoryJob;
import dev.tidemark.verdict.FindingKind;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A timer that clears state is tested only by a record that comes after it. */
class ForgettingIT {
  private static final String JOB = "pipeline.entry-point=" + MemoryJob.class.getName();

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "clock, PT1H, false",
    "event, PT6H, false",
    "clock, PT20M, true",
    "both, PT1H, false"
  })
  void aTotalThatIsForgottenFails_thoughEveryKeyIsBusy(String timer, String after, boolean resets)
      throws Exception {
    totals("forgets=" + timer, "after=" + after, "resets=" + resets)
        .assertFailsWith(FindingKind.WRONG_TOTAL, "");
  }

  @Test
  void oneThatIsKeptPasses() throws Exception {
    totals().assertPasses();
  }

  @ParameterizedTest
  @CsvSource({"reading, PT1H", "system, PT24H"})
  void oneThatIsForgottenByReadingTheClockFails(String clock, String after) throws Exception {
    Path own = folder.resolve("now.jar");
    String classes = HostedJob.origin(Now.class).toString();
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "cf", own.toString(), "-C", classes, "com/example/clock");
    String jars =
        "pipeline.jars=['%s', '%s', '%s']"
            .formatted(
                HostedJob.pack(folder), Examples.file("flink-risk", "target/flink-risk.jar"), own);

    totals(jars, "forgets=" + clock, "after=" + after).assertFailsWith(FindingKind.WRONG_TOTAL, "");
    totals(jars, "forgets=" + clock, "after=P9000D").assertPasses();
  }

  @Test
  void soDoesOneWhoseTimerTheSpecTrusts() throws Exception {
    totals("forgets=clock", "assume.harmless-expiry=[sum after 1h]").assertPasses();
  }

  @Test
  void aDeduplicationThatForgetsNeedsABound() throws Exception {
    TimeRun unbounded = ids("after=PT10M");
    unbounded.assertEachTrialPasses();
    assertThat(unbounded.shortfall())
        .contains("harmless-expiry: [sum]", "clears its state \"kept\"", "resent-within");
  }

  @Test
  void andIsHeldToIt() throws Exception {
    String bound = "workload.inputs.events.resent-within=20m";
    ids("after=PT10M", bound).assertFailsWith(FindingKind.DUPLICATE, "");
    ids("after=PT30M", bound).assertPasses();
  }

  private TimeRun totals(String... settings) throws Exception {
    return run(
        Basis.QUERY,
        List.of(
            "workload.events=6000",
            "workload.keys=20",
            "workload.edges=never",
            "contract.outputs.results.guarantee=upsert",
            "upserts=true",
            "contract.outputs.results.key=[key, start]",
            "contract.outputs.results.query=SELECT `key`, 0 AS `start`, SUM(amount) AS amount FROM events GROUP BY `key`"),
        settings);
  }

  private TimeRun ids(String... settings) throws Exception {
    return run(
        Basis.STAGES,
        List.of(
            "keeps=ids",
            "forgets=event",
            "workload.late=0%",
            "workload.too-late=0%",
            "contract.inputs.events.fields.rate=id",
            "contract.stages.sum={from: events, deduplicate-by: rate}"),
        settings);
  }

  private TimeRun run(Basis basis, List<String> own, String... settings) throws Exception {
    return TimeRun.of(
        folder,
        basis,
        1,
        Stream.of(Stream.of(JOB), own.stream(), Stream.of(settings))
            .flatMap(all -> all)
            .toArray(String[]::new));
  }
}
