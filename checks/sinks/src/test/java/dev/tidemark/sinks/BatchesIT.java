package dev.tidemark.sinks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.verdict.Outcome;
import dev.tidemark.verdict.Verdict;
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
  void oneUpsertPassesEitherWay() {
    try (Job job = Job.open("jdbc")) {
      job.assertPassesAndReplays(8);
    }
  }
}
