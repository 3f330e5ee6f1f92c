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
