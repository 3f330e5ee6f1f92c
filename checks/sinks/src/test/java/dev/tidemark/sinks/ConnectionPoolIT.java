package dev.tidemark.sinks;

import org.junit.jupiter.api.Test;

class ConnectionPoolIT {
  @Test
  void aSinkOnHikariPassesOnlyIfItCommits() {
    try (Job job = open("commits")) {
      job.assertPassesAndReplays(3);
    }
    try (Job job = open("forgets")) {
      job.assertFailsWith("lost");
    }
  }

  private static Job open(String how) {
    return Job.open(
        "relay",
        "sink=pooled",
        "how=" + how,
        "workload.events=300",
        "pipeline.parallelism=2",
        "contract.outputs.relayed.guarantee=at-least-once",
        "pipeline.jars=[target/sinks-job.jar, target/lib/postgresql-*.jar, target/lib/HikariCP-*.jar, target/kafka-1/*.jar]",
        "pipeline.tables.relayed=CREATE TABLE relayed (card text, time bigint, cents bigint)");
  }
}
