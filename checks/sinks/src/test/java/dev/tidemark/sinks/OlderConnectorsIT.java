package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Releases of Kafka's connector with which a right job goes wrong. */
class OlderConnectorsIT {
  private static final String OLDER =
      "[target/sinks-job.jar, target/lib/*.jar, target/older-kafka/*-%s.jar, target/kafka-%d/kafka-clients-*.jar]";

  /** Seeds that have an outage. */
  private static final List<Long> OUTAGES = List.of(3L, 7L, 11L, 15L);

  /** FLINK-35749: the mail about a failed send takes its exception, and nobody heeds the mail. */
  @Test
  void aSinkThatLosesAFailureWhichIsReportedBetweenRecordsFails() {
    try (Job job = atLeastOnce("pipeline.jars=" + OLDER.formatted("3.2.0-1.19", 1))) {
      assertThat(OUTAGES).map(job::run).anyMatch(verdict -> Job.has(verdict, "lost"));
    }
    try (Job job = atLeastOnce(Job.jars(1))) {
      assertThat(OUTAGES).map(job::run).allSatisfy(Job::assertPass);
    }
  }

  @Test
  void aRollbackToAConnectorThatCannotReadTheStateKeepsATrialFromPassing() {
    String previous = "pipeline.previous.jars=" + OLDER.formatted("4.0.1-2.0", 2);
    try (Job job = Job.open("files", Job.FLINK_2, Job.jars(2), previous)) {
      job.assertInconclusive("in format 2, and the other's in format 3");
    }
    try (Job job =
        Job.open(
            "files", Job.FLINK_2, Job.jars(2), previous, "assume.compatible-connectors=true")) {
      Job.assertPass(job.run(1));
    }
  }

  @Test
  void soDoesAnotherConnectorWithTheSameFormat() {
    try (Job job =
        Job.open("relay", "pipeline.previous.jars=" + OLDER.formatted("3.2.0-1.19", 1))) {
      job.assertInconclusive("different Kafka connectors");
    }
  }

  private static Job atLeastOnce(String jars) {
    return Job.open(
        "relay",
        jars,
        "guarantee=AT_LEAST_ONCE",
        "contract.outputs.relayed.guarantee=at-least-once");
  }
}
