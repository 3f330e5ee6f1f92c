package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.Tidemark;
import dev.tidemark.dist.flink.jobs.ParsingJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A draft gets a verdict with no edit but its confirmation. */
class DraftThatRunsIT {
  private static final String DEPLOYMENT =
      """
      kind: ConfigMap
      ---
      kind: FlinkDeployment
      metadata: {name: sales}
      spec:
        flinkVersion: v2_1
        flinkConfiguration: {state: {backend.type: rocksdb}, s3.secret-key: hunter2}
        job: {entryClass: %s, parallelism: 2, args: [--form, %s]}
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"csv, f1, f3", "tree, payer.plastic, on", "objects, plastic, when"})
  void theKeyAndTheTimeAreThoseThatTheJobTakes(String form, String key, String time)
      throws Exception {
    Tidemark tidemark = new Tidemark(folder);
    Path spec = folder.resolve("tidemark.yaml");
    Path deployment =
        Files.writeString(
            folder.resolve("sales.yaml"), DEPLOYMENT.formatted(ParsingJob.class.getName(), form));

    tidemark.run("init", deployment, HostedJob.pack(folder), "--out", spec).expect(0);
    tidemark.run("confirm", spec).expect(0);

    // Its socket and its console are replaced, and `confirm` accepts no assumption.
    assertThat(Files.readAllLines(spec))
        .filteredOn(line -> line.contains("CONFIRM"))
        .map(line -> line.strip().split(":", 2)[0])
        .containsExactlyInAnyOrder("source-rewinds", "sink-guarantee");
    String draft = Files.readString(spec).replaceAll("# CONFIRM BY HAND.*", "");
    assertThat(draft)
        .contains("name: sales", "state.backend.type: rocksdb", "parallelism: 2", "disorder: 7s")
        .contains("key: " + key + "\n", "time: " + time + "\n")
        .doesNotContain("CONFIRM", "hunter2");
    // The job has no guard.
    TimeRun.of(
            folder,
            draft,
            LongStream.of(1, 2),
            "workload.events=2000",
            "assume.no-too-late-after-restore=true")
        .assertEachTrialPasses();
  }
}
