package dev.tidemark.sinks;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionPoolIT {
  @ParameterizedTest
  @ValueSource(strings = {"postgresql", "mysql"})
  void aSinkOnHikariPassesOnlyIfItCommits(String database) {
    try (Job job = open(database, "commits")) {
      job.assertPassesAndReplays(3);
    }
    try (Job job = open(database, "forgets")) {
      job.assertFailsWith("lost");
    }
  }

  private static Job open(String database, String how) {
    return Job.open(
        "relay",
        "sink=pooled",
        "to=jdbc:" + database + "://db/cards",
        "how=" + how,
        "workload.events=300",
        "pipeline.parallelism=2",
        "contract.outputs.relayed.guarantee=at-least-once",
        "pipeline.jars=[target/sinks-job.jar, target/lib/postgresql-*.jar, target/lib/HikariCP-*.jar, target/kafka-1/*.jar]",
        "pipeline.tables.relayed=CREATE TABLE relayed (card text, time bigint, cents bigint)");
  }
}
