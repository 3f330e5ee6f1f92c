package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OwnFilesIT {
  @ParameterizedTest
  @ValueSource(strings = {"renames", "checks-volume", "checks-others", "leaves-open"})
  void aSinkThatWorksOnARealDiskPasses(String how) {
    try (Job job = Job.open("relay", "sink=batches", "how=" + how)) {
      job.assertPassesAndReplays(4);
    }
  }

  @ParameterizedTest
  @CsvSource({"marks, duplicate", "glues, malformed-output", "needs-folder, crash-loop"})
  void oneThatDoesNotFails(String how, String finding) {
    try (Job job = Job.open("relay", "sink=batches", "how=" + how)) {
      assertThat(job.verdicts(40).anyMatch(verdict -> Job.has(verdict, finding))).isTrue();
    }
  }
}
