package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SinkThreadIT {
  private static final int SEEDS = 8;

  @Test
  void aSinkThatWaitsForItsThreadAtACheckpointPasses() {
    try (Job job = open("waits", "assume.harmless-pools=[]")) {
      job.assertPassesAndReplays(SEEDS);
    }
  }

  @Test
  void oneThatDoesNotLosesRows_whateverIsAssumed() {
    try (Job job = open("hurries", "assume.harmless-pools=ThreadedInserts.flush")) {
      assertThat(job.verdicts(SEEDS)).anyMatch(verdict -> Job.has(verdict, "lost"));
    }
  }

  @Test
  void oneThatSharesItsBatchWithTheThreadDoesNotPass() {
    try (Job job = open("shares", "assume.harmless-pools=[]")) {
      job.assertInconclusive("ThreadedInserts.batch");
    }
  }

  private static Job open(String how, String assumed) {
    return Job.open(
        "relay",
        "sink=threaded",
        "how=" + how,
        assumed,
        "workload.events=300",
        "contract.outputs.relayed.guarantee=at-least-once",
        "pipeline.tables.relayed=CREATE TABLE relayed (card text, time bigint, cents bigint)");
  }
}
