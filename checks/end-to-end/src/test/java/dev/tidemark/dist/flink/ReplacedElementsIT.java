package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.Tidemark;
import dev.tidemark.dist.flink.jobs.typed.ElementsJob;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.flink.formats.avro.typeutils.GenericRecordAvroTypeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stand-in makes a source's elements from their type, and applies the kinds of a sink's rows. */
class ReplacedElementsIT {
  @TempDir Path folder;

  private String draft(String... arguments) throws Exception {
    Path spec = folder.resolve("drafted.yaml");
    new Tidemark(folder)
        .run(
            "init",
            HostedJob.pack(folder),
            Examples.file("flink-risk", "target/flink-risk.jar"),
            HostedJob.origin(GenericRecordAvroTypeInfo.class),
            "--entry-point=" + ElementsJob.class.getName(),
            "--out",
            spec,
            "--",
            List.of(arguments))
        .expect(0);
    return Files.readString(spec).replaceAll("# CONFIRM.*", "");
  }

  private TimeRun run(String draft, String setting) throws Exception {
    return TimeRun.of(folder, draft, LongStream.rangeClosed(1, 3), "workload.events=1500", setting);
  }

  @Test
  void theFinalRowsOfAChangelogAreCompared_withOrWithoutAKey() throws Exception {
    String counted = draft();
    String keyed =
        counted
            .replace("guarantee: exactly-once", "guarantee: upsert")
            .replace("summed: \"@copies\"", "key: shop");

    assertThat(counted).contains("summed: \"@copies\"", "key: shop", "time: ts");
    for (String spec : List.of(counted, keyed)) {
      run(spec, "pipeline.arguments=[]").assertEachTrialPasses();
      assertThat(run(spec, "pipeline.arguments=[--forgets, yes]").verdicts())
          .extracting(Verdict::outcome)
          .contains(Outcome.FAIL);
    }
  }

  @Test
  void avrosRecordsAreMadeAndWrittenByTheirSchema() throws Exception {
    String draft = draft("--avro", "yes");

    assertThat(draft).contains("format: avro", "key: shop", "time: ts");
    run(draft, "contract.outputs.totals.query=SELECT shop, UNIX_MILLIS(ts) AS ts FROM sales")
        .assertEachTrialPasses();
  }
}
