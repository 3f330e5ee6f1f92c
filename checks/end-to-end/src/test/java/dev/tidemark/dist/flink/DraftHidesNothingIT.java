package dev.tidemark.dist.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.dist.Tidemark;
import dev.tidemark.dist.flink.jobs.VisitsJob;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the trials of {@code init} find in a job is no reason to draft a weaker contract. */
class DraftHidesNothingIT {
  @TempDir Path folder;

  @Test
  void aJobThatThrowsOnLateEventsKeepsItsStages() throws Exception {
    String said = init("--throws-if-late", "yes");

    assertThat(spec()).content().contains("  stages:").doesNotContain("compare:");
    assertThat(said).contains("The job keeps throwing", "cannot write a late event");
  }

  @Test
  void onlyTheWindowThatEmitsSeveralRecordsIsLetOff() throws Exception {
    String said = init("--rolled-up-rows", "2");

    assertThat(Files.readAllLines(spec()))
        .map(line -> line.strip().split(" # ", 2)[0].strip())
        .containsSubsequence("visits:", "# rows: any", "roll-up:", "rows: any");
    assertThat(said).containsPattern("NOT CHECKED: .*roll-up.*emitted twice in one firing");
    assertThat(new Tidemark(folder).run("check", spec()).expect(1).out()).contains("updates: add");
  }

  private Path spec() {
    return folder.resolve("tidemark.yaml");
  }

  private String init(String option, String value) throws Exception {
    Path jar =
        HostedJob.packInto(
            Files.copy(
                Examples.file("flink-risk", "target/flink-risk.jar"), folder.resolve("whole.jar")));
    String job = "--entry-point=" + VisitsJob.class.getName();
    return new Tidemark(folder)
        .run("init", jar, "--out", spec(), job, "--", option, value)
        .expect(0)
        .out();
  }
}
