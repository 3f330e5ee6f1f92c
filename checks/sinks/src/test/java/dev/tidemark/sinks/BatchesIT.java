package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.sim.trace.Trace;
import dev.tidemark.trial.Progress;
import dev.tidemark.trial.Recording;
import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Flink's JDBC sink with the job's own batches, under a contract of upserts. */
class BatchesIT {
  @Test
  void anUpdateThatIsFlushedBeforeItsInsertFailsInTheSeedsThatBatch() {
    try (Job job =
        Job.open(
            "jdbc",
            "faults.search=none",
            "statement=UPDATE spending SET payments = p, cents = c FROM (VALUES (?, CAST(? AS timestamptz), ?, ?)) AS v (k, w, p, c) WHERE card = k AND window_start = w",
            "before=INSERT INTO spending VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING")) {
      assertThat(job.verdicts(3).map(Verdict::outcome)).contains(Outcome.FAIL, Outcome.PASS);
    }
  }

  @Test
  void aLongExecutionThatBeginsWithBatchesOfOneGoesBackToTheJobsOwn() {
    ByteArrayOutputStream trace = new ByteArrayOutputStream();
    Recording recording =
        new Recording() {
          @Override
          public OutputStream trace() {
            return trace;
          }

          @Override
          public void forget() {
            trace.reset();
          }
        };
    // Most of the couriers have one ping, which makes two rows.
    try (Job job =
        Job.open(
            "../team-jobs/shop/couriers",
            "workload.events=20000",
            "workload.keys=200000",
            "workload.skew=uniform",
            "workload.edges=never",
            "faults.search=none")) {
      Job.assertPass(job.harness().run(2, new Progress(), recording));
    }
    assertThat(callsIn(trace.toByteArray())).isBetween(16_384L, 18_000L);
  }

  private static long callsIn(byte[] trace) {
    return IntStream.iterate(
            Trace.HEADER.length(), at -> at < trace.length, at -> at + Trace.ENTRY_BYTES)
        .mapToObj(at -> Trace.describe(Arrays.copyOfRange(trace, at, at + Trace.ENTRY_BYTES)))
        .filter(entry -> entry.startsWith("call "))
        .count();
  }

  @Test
  void oneUpsertPassesEitherWay() {
    try (Job job = Job.open("jdbc")) {
      job.assertPassesAndReplays(8);
    }
  }
}
